/* The stand-in's layers, as layers.py defines them, with each row kept in the first-level cache. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define LANES 4096
#define ROW_BYTES (4 * LANES)
/* All rows pass this many layers before the next ones, whose weights then stay in the cache. */
#define GROUP_LAYERS 24

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx512f", "avx2", "sse4.1", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

/* Another core wrote the rows last. Claiming the next one early, for writing, hides that wait. */
#define STRIDE_LANES 256
#ifdef __x86_64__
#define CLAIM(address) __asm__("prefetchw %0" : : "m"(*(address)))
#else
#define CLAIM(address) __builtin_prefetch(address, 1)
#endif

typedef struct {
    Py_ssize_t entry_bytes, position, token, slot, previous, block_rows;
} Layout;

static uint32_t field(const char *entry, Py_ssize_t offset) {
    uint32_t value;
    memcpy(&value, entry + offset, sizeof value);
    return value;
}

/* A layer's closing XOR is carried as `mask` into the next layer's pass over the lanes. */
FOR_EACH_PROCESSOR
static void run_row(const void *input, uint32_t add, uint32_t mask, void *output,
                    const uint32_t *restrict weights, Py_ssize_t layers, const uint32_t *before,
                    uint32_t *after, const char *next) {
    typedef uint32_t Loose __attribute__((aligned(1)));
    _Alignas(64) uint32_t x[LANES];
    for (int first = 0; first < LANES; first += STRIDE_LANES) {
        for (int line = 0; line < 4 * STRIDE_LANES; line += 64)
            CLAIM(next + 4 * first + line);
        for (int lane = first; lane < first + STRIDE_LANES; lane++)
            x[lane] = ((const Loose *)input)[lane] + add;
    }
    for (Py_ssize_t layer = 0; layer < layers; layer++, weights += LANES) {
        uint32_t sums[4] = {0};
        for (int lane = 0; lane < LANES / 4; lane++)
            for (int part = 0; part < 4; part++) {
                int at = part * (LANES / 4) + lane;
                sums[part] += x[at] = (x[at] ^ mask) * weights[at];
            }
        uint32_t memory = (before ? before[layer] : 0) + sums[0] + sums[1] + sums[2] + sums[3];
        after[layer] = memory;
        mask = memory ^ memory >> 16;
    }
    for (int lane = 0; lane < LANES; lane++)
        ((Loose *)output)[lane] = x[lane] ^ mask;
}

static void run_rows(Layout at, const char *table, char *rows, Py_ssize_t count, const void *embed,
                     const uint32_t *weights, Py_ssize_t layers, uint32_t *memory) {
    for (Py_ssize_t first = 0; first < layers; first += GROUP_LAYERS, embed = NULL) {
        Py_ssize_t group = Py_MIN(GROUP_LAYERS, layers - first);
        for (Py_ssize_t index = 0; index < count; index++) {
            const char *entry = table + index * at.entry_bytes;
            char *row = rows + index * ROW_BYTES;
            uint32_t position = field(entry, at.position);
            Py_ssize_t source = field(entry, at.previous) / at.block_rows;
            Py_ssize_t target = field(entry, at.slot) / at.block_rows;
            run_row(embed ? embed : row, embed ? position : 0, embed ? field(entry, at.token) : 0,
                    row, weights + first * LANES, group,
                    position ? memory + source * layers + first : NULL,
                    memory + target * layers + first, index + 1 < count ? row + ROW_BYTES : row);
        }
    }
}

static int slots_fit(Layout at, const char *table, Py_ssize_t count, Py_ssize_t slots) {
    for (; count--; table += at.entry_bytes)
        if (field(table, at.slot) >= slots
            || (field(table, at.position) && field(table, at.previous) >= slots))
            return 0;
    return 1;
}

static PyObject *run_layers(PyObject *module, PyObject *arguments) {
    Layout at;
    Py_buffer table, rows, embed, weights, memory;
    if (!PyArg_ParseTuple(arguments, "(nnnnnn)y*w*z*y*w*", &at.entry_bytes, &at.position, &at.token,
                          &at.slot, &at.previous, &at.block_rows, &table, &rows, &embed, &weights,
                          &memory))
        return NULL;
    Py_ssize_t count = table.len / at.entry_bytes, layers = weights.len / ROW_BYTES;
    if (rows.len != count * ROW_BYTES || !layers || (embed.buf && embed.len != ROW_BYTES))
        PyErr_SetString(PyExc_ValueError, "the rows or the weights have the wrong size");
    else if (!slots_fit(at, table.buf, count, memory.len / 4 / layers * at.block_rows))
        PyErr_SetString(PyExc_IndexError, "a slot lies outside the cache");
    else {
        Py_BEGIN_ALLOW_THREADS
        run_rows(at, table.buf, rows.buf, count, embed.buf, weights.buf, layers, memory.buf);
        Py_END_ALLOW_THREADS
    }
    Py_buffer *held[] = {&table, &rows, &embed, &weights, &memory};
    for (size_t index = 0; index < sizeof held / sizeof *held; index++)
        PyBuffer_Release(held[index]);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {{"run_layers", run_layers, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", .m_methods = methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
