/* Runs a list of steps on any number of threads.
 *
 * Each step is cut into tasks, numbered through the whole list. A thread claims the next task once
 * all tasks of the steps before are done. No thread waits for another to arrive, as it would at a
 * barrier, so stages that share their cores do not stall each other.
 */

#include "native.h"

#include <sched.h>
#include <stdatomic.h>
#include <time.h>

#include "arithmetic.h"
#include "experts.h"
#include "links.h"

#define SMALL_TASK_ROWS 4 /* Of a step that goes row by row. */
#define NARROW_TILE_ROWS 4 /* With half a panel's width, their sums fit AVX2's 16 registers. */
#define SPINS 2000       /* About a microsecond of waiting before the core is offered to others. */

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(ONE_PROCESSOR)
#if __GNUC__ >= 12
#define FOR_EACH_FMA __attribute__((target_clones("avx512f", "arch=x86-64-v3", "default")))
#else
#define FOR_EACH_FMA __attribute__((target_clones("avx512f", "fma", "default")))
#endif
#define MANY_REGISTERS __builtin_cpu_supports("avx512f")
#else
#define FOR_EACH_FMA
#define MANY_REGISTERS 0
#endif

#define DIVIDE_UP(a, b) (((a) + (b) - 1) / (b))

enum { SOUND, DAMAGED_WEIGHTS, DAMAGED_CACHE };

typedef struct {
    _Atomic int64_t claimed, apart[15], done, damage;
} Progress;

static int64_t panels(const Step *step) {
    return step->outputs / (step->operation == GATED_PRODUCT ? LANES : PANEL);
}

static int goes_by_row(const Step *step) {
    int64_t operation = step->operation;
    return operation == NORM || operation == STORE || operation == GATHER || operation == COMBINE;
}

static int64_t tasks(const Model *model, const Step *step, int64_t rows, int64_t lasts) {
    if (step->operation == CHECK || step->operation == ROUTE)
        return 1;
    if (goes_by_row(step))
        return DIVIDE_UP(rows, SMALL_TASK_ROWS);
    if (step->operation == ATTEND || step->operation == ATTEND_LAST)
        return (step->operation == ATTEND ? rows - lasts : lasts) * model->key_heads;
    return panels(step) * (step->routed ? most_tiles(model, rows) : DIVIDE_UP(rows, TASK_ROWS));
}

/* Only the last tile checks the weights, which covers the tiles before it. */
FOR_EACH_FMA
static int product(const Step *step, int64_t panel, int64_t row, int64_t end) {
    int64_t most = MANY_REGISTERS ? TILE_ROWS : NARROW_TILE_ROWS;
    for (; end - row > most; row += most)
        if (MANY_REGISTERS)
            product_tile(step, panel, row, TILE_ROWS, LANES);
        else
            product_tile(step, panel, row, NARROW_TILE_ROWS, LANES / 2);
    switch (end - row) {
#define CASE(n)                                                                                    \
    case n:                                                                                        \
        return n <= 2 || n > NARROW_TILE_ROWS || MANY_REGISTERS                                    \
                   ? product_tile(step, panel, row, n, LANES)                                      \
                   : product_tile(step, panel, row, n, LANES / 2);
        CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) CASE(7) CASE(8)
#undef CASE
    }
    return 0;
}

static int product_task(const Model *model, const Step *step, int64_t rows, int64_t task) {
    int64_t panel = task % panels(step), tile = task / panels(step);
    if (!step->routed)
        return product(step, panel, tile * TASK_ROWS, MIN(rows, (tile + 1) * TASK_ROWS));
    Tile copies = model->tiles[tile];
    Step own = *step;
    own.weights = (char *)step->weights + copies.expert * panels(step) * step->panel_bytes;
    own.sums += copies.expert * panels(step);
    return copies.first == copies.end || product(&own, panel, copies.first, copies.end);
}

FOR_EACH_FMA
static int attend(const Model *model, const Step *step, const uint32_t *order, int64_t rows,
                  int64_t task) {
    int64_t row = order[task % rows], group = model->heads / model->key_heads;
    int64_t head = task / rows * group, blocks = model->positions[row] / LANES + 1;
    /* 2 MiB of stack at the longest context that config.py allows. */
    _Alignas(64) float scores[TILE_HEADS * (blocks + TILE_VECTORS) * LANES];
    uint32_t chain[blocks];
    for (uint32_t block = model->slots[row] / LANES; blocks--; block = model->parents[block])
        if ((chain[blocks] = block) >= model->blocks)
            return 0;
    for (int64_t end = head + group, count; head < end; head += count)
        switch (count = MIN(end - head, MANY_REGISTERS ? TILE_HEADS : 1)) {
#define CASE(n)                                                                                    \
    case n:                                                                                        \
        if (step->operation == ATTEND_LAST && head + n == end)                                     \
            return attend_heads(model, step, row, head, n, chain, scores, 1);                      \
        attend_heads(model, step, row, head, n, chain, scores, 0);                                 \
        break;
            CASE(1) CASE(2) CASE(3) CASE(4)
        }
    return 1;
}

FOR_EACH_FMA
static uint32_t sum_of(const void *memory, size_t size) { return checksum(memory, size, 0); }

FOR_EACH_FMA
static void by_row(const Model *model, const Step *step, int64_t rows, int64_t task) {
    for (int64_t row = task * SMALL_TASK_ROWS; row < MIN(rows, (task + 1) * SMALL_TASK_ROWS); row++)
        switch (step->operation) {
        case NORM: norm(model, step, row); break;
        case STORE: store(model, step, row); break;
        case GATHER: gather(model, step, row); break;
        case COMBINE: combine(model, step, row); break;
        }
}

/* Return the damage that it found. */
static int run_task(const Model *model, const Step *step, int64_t rows, int64_t lasts,
                    int64_t task) {
    if (goes_by_row(step)) {
        by_row(model, step, rows, task);
        return SOUND;
    }
    switch (step->operation) {
    case ROUTE:
        route(model, step, rows);
        return SOUND;
    case ATTEND:
        return attend(model, step, model->order + lasts, rows - lasts, task) ? SOUND : DAMAGED_CACHE;
    case ATTEND_LAST:
        return attend(model, step, model->order, lasts, task) ? SOUND : DAMAGED_CACHE;
    case CHECK:
        return sum_of(step->weights, 4 * step->inputs) == *step->sums ? SOUND : DAMAGED_WEIGHTS;
    default:
        return product_task(model, step, rows, task) ? SOUND : DAMAGED_WEIGHTS;
    }
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* Return the seconds that this thread spent in the products of experts. */
static double run_steps(const Model *model, const Step *step, const Step *last, int64_t rows,
                        int64_t lasts, Progress *progress) {
    double experts_s = 0;
    for (int64_t first = 0, end; step < last; step++, first = end) {
        double started = step->routed ? now() : 0;
        end = first + tasks(model, step, rows, lasts);
        for (int64_t task = progress->claimed; task < end;) {
            if (!atomic_compare_exchange_weak(&progress->claimed, &task, task + 1))
                continue;
            int damage = run_task(model, step, rows, lasts, task - first);
            if (damage)
                progress->damage = damage;
            progress->done++;
            task = progress->claimed;
        }
        for (int spins = 0; progress->done < end; spins++)
            if (spins >= SPINS)
                sched_yield();
        if (step->routed)
            experts_s += now() - started;
    }
    return experts_s;
}

static PyObject *take(PyObject *module, PyObject *arguments) {
    Py_buffer described, table;
    if (!PyArg_ParseTuple(arguments, "y*y*", &described, &table))
        return NULL;
    const Model *model = described.buf;
    const Entry *entries = table.buf;
    Py_ssize_t rows = COUNT(table, Entry), lasts = 0, others = rows;
    int fits = rows <= model->most_rows;
    for (Py_ssize_t row = 0; fits && row < rows; row++) {
        fits = (model->positions[row] = entries[row].position) < model->context
               && (model->slots[row] = entries[row].slot) / LANES < model->blocks;
        model->order[is_last(entries, row, rows) ? lasts++ : --others] = row;
    }
    RELEASE(&described, &table);
    return fits ? PyLong_FromSsize_t(lasts)
                : PyErr_Format(PyExc_IndexError, "these rows do not fit the model or its cache");
}

static PyObject *work(PyObject *module, PyObject *arguments) {
    Py_buffer model, steps, progress;
    Py_ssize_t rows, lasts;
    if (!PyArg_ParseTuple(arguments, "y*y*nnw*", &model, &steps, &rows, &lasts, &progress))
        return NULL;
    const Step *first = steps.buf;
    double experts_s;
    Py_BEGIN_ALLOW_THREADS
    experts_s = run_steps(model.buf, first, first + COUNT(steps, Step), rows, lasts, progress.buf);
    Py_END_ALLOW_THREADS
    long damage = ((Progress *)progress.buf)->damage;
    RELEASE(&model, &steps, &progress);
    return Py_BuildValue("ld", damage, experts_s);
}

static PyObject *sum_parts(PyObject *module, PyObject *arguments) {
    Py_buffer memory, sums;
    if (!PyArg_ParseTuple(arguments, "y*w*", &memory, &sums))
        return NULL;
    for (size_t part = 0; part < COUNT(sums, Word32); part++) {
        size_t size = memory.len / COUNT(sums, Word32);
        ((Word32 *)sums.buf)[part] = sum_of((char *)memory.buf + part * size, size);
    }
    RELEASE(&memory, &sums);
    return Py_NewRef(Py_None);
}

static int add_constants(PyObject *module) {
    return PyModule_AddIntMacro(module, VERSION) | PyModule_AddIntMacro(module, DAMAGED_WEIGHTS);
}

static PyMethodDef methods[] = {METHOD(take),      METHOD(work),            METHOD(sum_parts),
                                METHOD(link_rows), METHOD(links_are_sound), {0}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, add_constants}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods, slots};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
