/* The stand-in's layers, as docs/reference/stand-in.md defines them.
 *
 * A row comes into the first-level cache once, passes the layers where it lies, and is summed on
 * its way in and on its way out.
 */

#include "native.h"

#include "checksum.h"
#include "clock.h"

#define LANES 4096
#define ROW_BYTES (4 * LANES)
#define TILE_LANES 64
#define TILES (LANES / TILE_LANES)
/* All rows pass this many layers before the next ones, whose weights then stay in the cache. */
#define GROUP_LAYERS 24
#define MAX_SPIN_S 250e-6
/* Of a delay, so that hundreds of small stages on one machine do not spin each other out. */
#define MAX_SPIN_SHARE (1. / 32)
#define OVERSLEEP_STEP_S 5e-6

/* Another core wrote the rows last, and a core can wait for only so many lines at once. So the
 * passes over one row share the work of fetching the next, a little in each tile.
 * With a memory operand here, GCC would keep the sums of the loop around it in memory. */
#ifdef __x86_64__
#define FETCH(address) __asm__("prefetcht1 (%0)" : : "r"(address))
#else
#define FETCH(address) __builtin_prefetch((void *)(address), 1)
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
 * It takes the checksums `read` and `written`, and fetches `stride` bytes at `next` for each tile.
 * Any pointer but `x` may be NULL where this is inlined, which leaves that work out. */
INLINE uint32_t pass(Lane *restrict x, uint32_t mask, const Lane *restrict weights, Lane *read,
                     Lane *written, uintptr_t next, size_t stride) {
    uint32_t sums[TILE_LANES] = {0}, terms[TILE_LANES] = {0}, keys[TILE_LANES];
    for (int lane = 0; lane < TILE_LANES; lane++)
        keys[lane] = key_of(lane);
    for (size_t tile = 0; tile < TILES; tile++, x += TILE_LANES, next += stride) {
        FETCH(next);
        if (read || written)
            FETCH(next + stride / 2);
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
    /* The two passes with a checksum take twice as long, and so fetch twice as much. */
    size_t stride = ROW_BYTES / TILES / (layers + 3) + 1;
    uintptr_t ahead = (uintptr_t)next + TILES * stride;
    for (Py_ssize_t layer = 0; layer < layers; layer++, weights += LANES, ahead += TILES * stride) {
        uint32_t memory = before ? before[layer] : 0;
        memory += layer ? pass(x, mask, weights, NULL, NULL, ahead, stride)
                        : pass(x, mask, weights, sums, NULL, (uintptr_t)next, 2 * stride);
        after[layer] = memory;
        mask = memory ^ memory >> 16;
    }
    pass(x, mask, NULL, NULL, sums + 1, ahead, 2 * stride);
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

static PyObject *sleep_until(PyObject *module, PyObject *arguments) {
    static double oversleep_s;
    double deadline, now = clock_now();
    if (!PyArg_ParseTuple(arguments, "d", &deadline))
        return NULL;
    double wake_at = deadline - Py_MIN(oversleep_s, (deadline - now) * MAX_SPIN_SHARE);
    for (struct timespec wake = timespec_of(wake_at); now < wake_at;) {
        Py_BEGIN_ALLOW_THREADS
        clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &wake, NULL);
        Py_END_ALLOW_THREADS
        now = clock_now();
        oversleep_s += now - wake_at > oversleep_s ? OVERSLEEP_STEP_S : -OVERSLEEP_STEP_S;
        oversleep_s = Py_MAX(0, Py_MIN(oversleep_s, MAX_SPIN_S));
        if (PyErr_CheckSignals())
            return NULL;
    }
    while (clock_now() < deadline)
        continue;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {METHOD(run_layers), METHOD(sleep_until), {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernel", .m_methods = methods};

PyMODINIT_FUNC PyInit__kernel(void) { return PyModuleDef_Init(&definition); }
