/* The stand-in's layers, as docs/reference/stand-in.md defines them.
 *
 * A row comes into the first-level cache once, passes the layers where it lies, and is summed on
 * its way in and on its way out.
 */

#include "native.h"

#include "checksum.h"

#define LANES 4096
#define ROW_BYTES (4 * LANES)
#define LINE_LANES 16
#define TILE_LANES 64
/* All rows pass this many layers before the next ones, whose weights then stay in the cache. */
#define GROUP_LAYERS 24

/* Another core wrote the rows last. Claiming the next one early, for writing, hides that wait.
 * With a memory operand here, GCC would keep the sums of the loop around it in memory. */
#ifdef __x86_64__
#define CLAIM(address) __asm__("prefetchw (%0)" : : "r"(address))
#else
#define CLAIM(address) __builtin_prefetch(address, 1)
#endif

typedef Word32 Lane;

/* Where a table's fields lie. The peers in bench/ run this kernel on tables of their own. */
typedef struct {
    Py_ssize_t entry_bytes, position, token, slot, previous, block_rows;
} Layout;

static uint32_t field(const char *entry, Py_ssize_t offset) {
    return *(const volatile Lane *)(entry + offset);
}

INLINE uint32_t total(const uint32_t *tile) {
    uint32_t sum = 0;
    for (int lane = 0; lane < TILE_LANES; lane++)
        sum += tile[lane];
    return sum;
}

/* One pass over a row: XOR it with `mask`, multiply it by `weights`, and return its lanes' sum.
 * It takes the checksums `read` and `written`, and claims `claims` lines of `next` for each tile.
 * Any pointer but `x` may be NULL where this is inlined, which leaves that work out. */
INLINE uint32_t pass(Lane *restrict x, uint32_t mask, const Lane *restrict weights, Lane *read,
                     Lane *written, const Lane *next, int claims) {
    uint32_t sums[TILE_LANES] = {0}, terms[TILE_LANES] = {0}, keys[TILE_LANES];
    for (int lane = 0; lane < TILE_LANES; lane++)
        keys[lane] = key_of(lane);
    for (size_t tile = 0; tile < LANES / TILE_LANES; tile++, x += TILE_LANES) {
        for (int line = 0; line < claims; line++)
            CLAIM(next + (tile * claims + line) * LINE_LANES);
        for (size_t lane = 0; lane < TILE_LANES; lane++) {
            uint32_t word = x[lane];
            uint32_t made = (word ^ mask) * (weights ? weights[tile * TILE_LANES + lane] : 1);
            sums[lane] += x[lane] = made;
            terms[lane] += term(read ? word : made, keys[lane]);
            keys[lane] += TILE_LANES * KEY_STEP;
        }
    }
    if (read || written)
        *(read ? read : written) = total(terms);
    return total(sums);
}

/* A layer's closing XOR is carried as `mask` into the next pass. */
FOR_EACH_PROCESSOR __attribute__((nonnull(1, 3, 7)))
static void run_row(Lane *x, uint32_t mask, const Lane *weights, Py_ssize_t layers,
                    const Lane *before, Lane *after, Lane sums[2], const Lane *next) {
    /* A core can wait for only so many lines at once, so four passes share the claims. */
    int shared = layers >= 4;
    for (Py_ssize_t layer = 0; layer < layers; layer++, weights += LANES) {
        uint32_t memory = before ? before[layer] : 0;
        if (!layer)
            memory += shared ? pass(x, mask, weights, sums, NULL, next, 1)
                             : pass(x, mask, weights, sums, NULL, next, 2);
        else if (shared && layer < 4)
            memory += pass(x, mask, weights, NULL, NULL, next + layer * LANES / 4, 1);
        else
            memory += pass(x, mask, weights, NULL, NULL, NULL, 0);
        after[layer] = memory;
        mask = memory ^ memory >> 16;
    }
    shared ? pass(x, mask, NULL, NULL, sums + 1, NULL, 0)
           : pass(x, mask, NULL, NULL, sums + 1, next + LANES / 2, 2);
}

FOR_EACH_PROCESSOR
static void embed_row(Lane *restrict x, const Lane *restrict embed, uint32_t position) {
    for (int lane = 0; lane < LANES; lane++)
        x[lane] = embed[lane] + position;
}

/* Return whether every slot lay within the cache's `blocks`. */
static int run_rows(Layout at, const char *table, Lane *rows, Py_ssize_t count, const Lane *embed,
                    const Lane *weights, Py_ssize_t layers, Lane *memory, Py_ssize_t blocks,
                    Lane *read, Lane *written) {
    for (Py_ssize_t first = 0; first < layers; first += GROUP_LAYERS, embed = NULL)
        for (Py_ssize_t index = 0; index < count; index++) {
            const char *entry = table + index * at.entry_bytes;
            Lane *row = rows + index * LANES, found[2];
            uint32_t position = field(entry, at.position);
            Py_ssize_t source = position ? field(entry, at.previous) / at.block_rows : 0;
            Py_ssize_t target = field(entry, at.slot) / at.block_rows;
            if (source >= blocks || target >= blocks)
                return 0;
            if (embed)
                embed_row(row, embed, position);
            run_row(row, embed ? field(entry, at.token) : 0, weights + first * LANES,
                    Py_MIN(GROUP_LAYERS, layers - first),
                    position ? memory + source * layers + first : NULL,
                    memory + target * layers + first, found, index + 1 < count ? row + LANES : row);
            if (!first)
                read[index] = found[0];
            written[index] = found[1];
        }
    return 1;
}

static int is_valid(Layout at) {
    Py_ssize_t offsets[] = {at.position, at.token, at.slot, at.previous};
    for (int index = 0; index < 4; index++)
        if (offsets[index] < 0 || at.entry_bytes < 4 || offsets[index] > at.entry_bytes - 4)
            return 0;
    return at.block_rows > 0;
}

static PyObject *run_layers(PyObject *module, PyObject *arguments) {
    Layout at;
    Py_buffer table, rows, embed, weights, memory;
    if (!PyArg_ParseTuple(arguments, "(nnnnnn)y*w*z*y*w*", &at.entry_bytes, &at.position, &at.token,
                          &at.slot, &at.previous, &at.block_rows, &table, &rows, &embed, &weights,
                          &memory))
        return NULL;
    Py_ssize_t count = rows.len / ROW_BYTES, layers = weights.len / ROW_BYTES;
    PyObject *result = NULL;
    Lane *sums = PyMem_Calloc(2 * count, 4);
    if (!sums)
        PyErr_NoMemory();
    else if (!is_valid(at) || table.len / at.entry_bytes != count || rows.len % ROW_BYTES || !layers
             || (embed.buf && embed.len != ROW_BYTES))
        PyErr_SetString(PyExc_ValueError, "the rows or the weights have the wrong size");
    else {
        int fits;
        Py_ssize_t size = 4 * count;
        Py_BEGIN_ALLOW_THREADS
        fits = run_rows(at, table.buf, rows.buf, count, embed.buf, weights.buf, layers, memory.buf,
                        memory.len / 4 / layers, sums, sums + count);
        Py_END_ALLOW_THREADS
        result = fits ? Py_BuildValue("y#y#", sums, embed.buf ? 0 : size, sums + count, size)
                      : PyErr_Format(PyExc_IndexError, "a slot lies outside the cache");
    }
    PyMem_Free(sums);
    RELEASE(&table, &rows, &embed, &weights, &memory);
    return result;
}

static PyMethodDef methods[] = {METHOD(run_layers), {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", .m_methods = methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
