/* Runs a list of steps on any number of threads.
 *
 * Each step is cut into tasks, numbered through the whole list. A thread claims the next task once
 * all tasks of the steps before are done. No thread waits for another to arrive, as it would at a
 * barrier, so stages that share their cores do not stall each other.
 */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <sched.h>
#include <stdatomic.h>

#include "arithmetic.h"

#define TASK_ROWS 64     /* Of a product. Their inputs stay in the second-level cache. */
#define SMALL_TASK_ROWS 4 /* Of a norm or a store. */
#define NARROW_TILE_ROWS 4 /* With half a panel's width, their sums fit AVX2's 16 registers. */
#define SPINS 2000       /* About a microsecond of waiting before the core is offered to others. */

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(ONE_PROCESSOR)
#if __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx512f", "arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx512f", "fma", "default")))
#endif
#define MANY_REGISTERS __builtin_cpu_supports("avx512f")
#else
#define FOR_EACH_PROCESSOR
#define MANY_REGISTERS 0
#endif

#define DIVIDE_UP(a, b) (((a) + (b) - 1) / (b))

typedef struct {
    _Atomic int64_t claimed, apart[15], done;
} Progress;

static int64_t panels(const Step *step) {
    return step->outputs / (step->operation == GATED_PRODUCT ? LANES : PANEL);
}

static int64_t tasks(const Model *model, const Step *step, int64_t rows) {
    if (step->operation == NORM || step->operation == STORE)
        return DIVIDE_UP(rows, SMALL_TASK_ROWS);
    if (step->operation == ATTEND)
        return rows * model->key_heads;
    return panels(step) * DIVIDE_UP(rows, TASK_ROWS);
}

FOR_EACH_PROCESSOR
static void product(const Step *step, int64_t rows, int64_t task) {
    int64_t panel = task % panels(step), row = task / panels(step) * TASK_ROWS;
    for (int64_t end = MIN(rows, row + TASK_ROWS), count; row < end; row += count)
        switch (count = MIN(end - row, MANY_REGISTERS ? TILE_ROWS : NARROW_TILE_ROWS)) {
#define CASE(n)                                                                                    \
    case n:                                                                                        \
        n <= 2 || n > NARROW_TILE_ROWS || MANY_REGISTERS                                           \
            ? product_tile(step, panel, row, n, LANES)                                             \
            : product_tile(step, panel, row, n, LANES / 2);                                        \
        break;
            CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) CASE(7) CASE(8)
#undef CASE
        }
}

FOR_EACH_PROCESSOR
static void attend(const Model *model, const Step *step, int64_t rows, int64_t task) {
    int64_t row = task % rows, group = model->heads / model->key_heads, head = task / rows * group;
    int64_t blocks = model->positions[row] / LANES + 1;
    /* 2 MiB of stack at the longest context that config.py allows. */
    _Alignas(64) float scores[TILE_HEADS * (blocks + TILE_VECTORS) * LANES];
    uint32_t chain[blocks];
    for (uint32_t block = model->slots[row] / LANES; blocks--; block = model->parents[block])
        chain[blocks] = block;
    for (int64_t end = head + group, count; head < end; head += count)
        switch (count = MIN(end - head, MANY_REGISTERS ? TILE_HEADS : 1)) {
#define CASE(n)                                                                                    \
    case n:                                                                                        \
        attend_heads(model, step, row, head, n, chain, scores);                                    \
        break;
            CASE(1) CASE(2) CASE(3) CASE(4)
        }
}

FOR_EACH_PROCESSOR
static void by_row(const Model *model, const Step *step, int64_t rows, int64_t task) {
    for (int64_t row = task * SMALL_TASK_ROWS; row < MIN(rows, (task + 1) * SMALL_TASK_ROWS); row++)
        step->operation == NORM ? norm(model, step, row) : store(model, step, row);
}

static void run_steps(const Model *model, const Step *step, const Step *last, int64_t rows,
                      Progress *progress) {
    for (int64_t first = 0, end; step < last; step++, first = end) {
        end = first + tasks(model, step, rows);
        for (int64_t task = progress->claimed; task < end;) {
            if (!atomic_compare_exchange_weak(&progress->claimed, &task, task + 1))
                continue;
            if (step->operation == NORM || step->operation == STORE)
                by_row(model, step, rows, task - first);
            else if (step->operation == ATTEND)
                attend(model, step, rows, task - first);
            else
                product(step, rows, task - first);
            progress->done++;
            task = progress->claimed;
        }
        for (int spins = 0; progress->done < end; spins++)
            if (spins >= SPINS)
                sched_yield();
    }
}

static PyObject *work(PyObject *module, PyObject *arguments) {
    Py_buffer model, steps, progress;
    Py_ssize_t rows;
    if (!PyArg_ParseTuple(arguments, "y*y*nw*", &model, &steps, &rows, &progress))
        return NULL;
    const Step *first = steps.buf;
    Py_BEGIN_ALLOW_THREADS
    run_steps(model.buf, first, first + steps.len / sizeof *first, rows, progress.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&model);
    PyBuffer_Release(&steps);
    PyBuffer_Release(&progress);
    return Py_NewRef(Py_None);
}

static int add_version(PyObject *module) { return PyModule_AddIntMacro(module, VERSION); }

static PyMethodDef methods[] = {{"work", work, METH_VARARGS}, {0}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, add_version}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods, slots};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
