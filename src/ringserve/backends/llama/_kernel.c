/* Runs a list of steps on any number of threads.
 *
 * Each step is cut into tasks, numbered through the whole list. A thread claims the next task once
 * all tasks of the steps before are done. No thread waits for another to arrive, as it would at a
 * barrier, so stages that share their cores do not stall each other.
 *
 * setup.py builds this once for each set of instructions, and `kernel.py` chooses among the builds.
 */

#include "native.h"

#include <sched.h>
#include <stdatomic.h>
#include <time.h>

#include "arithmetic.h"
#include "attention.h"
#include "experts.h"
#include "links.h"
#include "products.h"

#define SMALL_TASK_ROWS 4 /* Of a step that goes row by row. */
#define SPINS 2000        /* About a microsecond of waiting before the core is offered to others. */

enum { SOUND, DAMAGED_WEIGHTS, DAMAGED_CACHE };

typedef struct {
    _Atomic int64_t claimed, apart[15], done, damage;
} Progress;

/* How many rows a call has, and how many runs of each kind. */
typedef struct {
    Py_ssize_t rows, lasts, others;
} Counts;

static int64_t panels(const Step *step) {
    return step->outputs / (step->operation == GATED_PRODUCT ? LANES : PANEL);
}

static int64_t tasks(const Model *model, const Step *step, Counts counts) {
    int64_t rows = counts.rows;
    switch (step->operation) {
    case CHECK:
    case ROUTE: return 1;
    case STORE: return MIN(rows, model->threads);
    case ATTEND: return counts.others * model->key_heads;
    case ATTEND_LAST: return counts.lasts * model->key_heads;
    case PRODUCT:
    case ADD_PRODUCT:
    case GATED_PRODUCT:
        return panels(step) * (step->routed ? most_tiles(model, rows) : DIVIDE_UP(rows, TASK_ROWS));
    default: return DIVIDE_UP(rows, SMALL_TASK_ROWS);
    }
}

static int product_task(const Model *model, const Step *step, int64_t rows, int64_t task) {
    int64_t panel = task % panels(step), tile = task / panels(step);
    if (!step->routed)
        return product(model, step, panel, tile * TASK_ROWS, MIN(rows, (tile + 1) * TASK_ROWS));
    Tile copies = model->tiles[tile];
    Step own = *step;
    own.weights = (char *)step->weights + copies.expert * panels(step) * step->panel_bytes;
    own.sums += copies.expert * panels(step);
    return copies.first == copies.end || product(model, &own, panel, copies.first, copies.end);
}

static void by_row(const Model *model, const Step *step, int64_t rows, int64_t task) {
    int64_t size = step->inputs * (step->routed ? model->per_row : 1);
    for (int64_t row = task * SMALL_TASK_ROWS; row < MIN(rows, (task + 1) * SMALL_TASK_ROWS); row++)
        switch (step->operation) {
        case NORM: norm(model, step, row); break;
        case GATHER: gather(model, step, row); break;
        case COMBINE: combine(model, step, row); break;
        case NARROW:
            to_operands(step->target + (row * size >> PACKS), step->source + row * size, size, 1);
        }
}

/* Return the damage that it found. */
static int run_task(const Model *model, const Step *step, Counts counts, int64_t task,
                    float *scratch) {
    switch (step->operation) {
    case STORE: /* Two rows of a block may share a word, so one task stores them all, in order. */
        for (uint32_t row = 0, count = tasks(model, step, counts); row < counts.rows; row++)
            if ((uint64_t)(model->slots[row] / LANES * FIRST_KEY) * count >> 32 == task)
                store(model, step, row);
        return SOUND;
    case ROUTE: route(model, step, counts.rows); return SOUND;
    case ATTEND:
    case ATTEND_LAST: {
        int64_t count = step->operation == ATTEND ? counts.others : counts.lasts;
        const Run *runs = step->operation == ATTEND ? model->others : model->lasts;
        int is_sound = attend(model, step, runs[task % count], task / count, scratch);
        return is_sound ? SOUND : DAMAGED_CACHE;
    }
    case CHECK:
        return checksum(step->weights, 4 * step->inputs, 0) - *step->sums ? DAMAGED_WEIGHTS : SOUND;
    case PRODUCT:
    case ADD_PRODUCT:
    case GATED_PRODUCT:
        return product_task(model, step, counts.rows, task) ? SOUND : DAMAGED_WEIGHTS;
    default: by_row(model, step, counts.rows, task); return SOUND;
    }
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* Return the seconds that this thread spent in the products of experts. */
static double run_steps(const Model *model, const Step *step, const Step *last, Counts counts,
                        Progress *progress, float *scratch) {
    double experts_s = 0;
    for (int64_t first = 0, end; step < last; step++, first = end) {
        double started = step->routed ? now() : 0;
        end = first + tasks(model, step, counts);
        for (int64_t task = progress->claimed; task < end;) {
            if (!atomic_compare_exchange_weak(&progress->claimed, &task, task + 1))
                continue;
            int damage = run_task(model, step, counts, task - first, scratch);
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
    Py_ssize_t rows = COUNT(table, Entry), lasts = 0, others = 0;
    int fits = rows <= model->most_rows;
    for (Py_ssize_t row = 0; fits && row < rows; row++) {
        fits = (model->positions[row] = entries[row].position) < model->context
               && (model->slots[row] = entries[row].slot) / LANES < model->blocks;
        uint32_t position = model->positions[row];
        if (is_last(entries, row, rows))
            model->lasts[lasts++] = (Run){row, row + 1};
        else if (others && model->others[others - 1].end == row && position % LANES
                 && position == model->positions[row - 1] + 1
                 && model->slots[row] == model->slots[row - 1] + 1)
            model->others[others - 1].end++;
        else
            model->others[others++] = (Run){row, row + 1};
    }
    RELEASE(&described, &table);
    return fits ? Py_BuildValue("nn", lasts, others)
                : PyErr_Format(PyExc_IndexError, "these rows do not fit the model or its cache");
}

static PyObject *scratch_size(PyObject *module, PyObject *arguments) {
    Py_buffer model;
    if (!PyArg_ParseTuple(arguments, "y*", &model))
        return NULL;
    int64_t words = scratch_words(model.buf);
    RELEASE(&model);
    return PyLong_FromLongLong(words);
}

static PyObject *work(PyObject *module, PyObject *arguments) {
    Py_buffer model, steps, progress, scratch;
    Counts counts;
    if (!PyArg_ParseTuple(arguments, "y*y*n(nn)w*w*", &model, &steps, &counts.rows, &counts.lasts,
                          &counts.others, &progress, &scratch))
        return NULL;
    const Step *first = steps.buf;
    double experts_s;
    Py_BEGIN_ALLOW_THREADS
    experts_s = run_steps(model.buf, first, first + COUNT(steps, Step), counts, progress.buf,
                          scratch.buf);
    Py_END_ALLOW_THREADS
    long damage = ((Progress *)progress.buf)->damage;
    RELEASE(&model, &steps, &progress, &scratch);
    return Py_BuildValue("ld", damage, experts_s);
}

static PyObject *sum_parts(PyObject *module, PyObject *arguments) {
    Py_buffer memory, sums;
    if (!PyArg_ParseTuple(arguments, "y*w*", &memory, &sums))
        return NULL;
    for (size_t part = 0; part < COUNT(sums, Word32); part++) {
        size_t size = memory.len / COUNT(sums, Word32);
        ((Word32 *)sums.buf)[part] = checksum((char *)memory.buf + part * size, size, 0);
    }
    RELEASE(&memory, &sums);
    return Py_NewRef(Py_None);
}

static PyObject *narrow_all(PyObject *module, PyObject *arguments) {
    Py_buffer halves;
    if (!PyArg_ParseTuple(arguments, "w*", &halves))
        return NULL;
    for (Half *half = halves.buf, *end = half + COUNT(halves, Half); half < end; half++)
        *half = narrow(from_bits((uint32_t)*half << 16)) >> 16;
    RELEASE(&halves);
    return Py_NewRef(Py_None);
}

static int add_constants(PyObject *module) {
    int BUILDS = 1, FASTEST = 1;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        BUILDS = 2;
    if (BUILDS == 2 && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq")
        && __builtin_cpu_supports("avx512vl"))
        BUILDS = __builtin_cpu_supports("avx512bf16") ? 4 : 3;
    /* Intel's BF16 instruction is slower than the two multiplications that it stands for. */
    FASTEST = BUILDS - (BUILDS == 4 && __builtin_cpu_is("intel"));
#endif
    return PyModule_AddIntMacro(module, VERSION) | PyModule_AddIntMacro(module, DAMAGED_WEIGHTS)
           | PyModule_AddIntMacro(module, BUILDS) | PyModule_AddIntMacro(module, FASTEST);
}

static PyMethodDef methods[] = {METHOD(take),       METHOD(work),      METHOD(sum_parts),
                                METHOD(narrow_all), METHOD(link_rows), METHOD(links_are_sound),
                                METHOD(scratch_size), {0}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, add_constants}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", NULL, 0, methods, slots};

PyMODINIT_FUNC INITIALISE(void) { return PyModuleDef_Init(&definition); }
