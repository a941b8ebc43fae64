/* The passes of a step over its table and its blocks' seals. seals.py and blocks.py have the rules. */

#include "native.h"

#include "checksum.h"

/* `seals.SEAL`. */
typedef struct __attribute__((packed)) {
    char stamp[32];
    uint64_t next_position, checksum;
} Seal;

/* A row of `Blocks._latest`. */
typedef struct __attribute__((packed)) {
    uint64_t seal, data;
} Latest;

static int continues(const Entry *rows, size_t count, const Seal *seals, size_t blocks,
                     const char *released) {
    for (size_t row = 0; row < count; row++) {
        uint32_t position = rows[row].position, previous = rows[row].previous;
        uint32_t block = rows[row].slot / BLOCK_ROWS;
        if (block >= blocks || released[block] || (position && previous / BLOCK_ROWS >= blocks))
            return 0;
        int follows = row && previous == rows[row - 1].slot;
        if (position
            && position
                   != (follows ? rows[row - 1].position + 1
                               : seals[previous / BLOCK_ROWS].next_position))
            return 0;
    }
    return 1;
}

static int stamp(const Entry *row, size_t count, Seal *seals, size_t blocks, volatile Word64 *used) {
    for (; count--; row++) {
        uint64_t block = row->slot / BLOCK_ROWS, mark = *used;
        if (block >= blocks)
            return 0;
        if (block >= mark) {
            /* Nothing has checked what lies past the mark, so it is cleared before it counts. */
            memset(seals + mark, 0, (block + 1 - mark) * sizeof(Seal));
            __atomic_thread_fence(__ATOMIC_RELEASE);
            *used = block + 1;
        }
        seals[block].next_position = row->position + 1;
        memcpy(seals[block].stamp, row->stamp, sizeof row->stamp);
    }
    return 1;
}

static PyObject *advance(PyObject *module, PyObject *arguments) {
    Py_buffer table, seals, used, released;
    if (!PyArg_ParseTuple(arguments, "y*w*w*y*", &table, &seals, &used, &released))
        return NULL;
    size_t rows = COUNT(table, Entry), blocks = Py_MIN(COUNT(seals, Seal), COUNT(released, char));
    int done = COUNT(used, Word64) && continues(table.buf, rows, seals.buf, blocks, released.buf)
               && stamp(table.buf, rows, seals.buf, blocks, used.buf);
    RELEASE(&table, &seals, &used, &released);
    return PyBool_FromLong(done);
}

/* What a table does to one block. */
typedef struct {
    uint32_t block;
    uint8_t read, written, opened, filled, first_offset;
} Use;

/* The uses in the order of their first rows, and a hash table of them that is at most half full. */
typedef struct {
    Use *uses, **places;
    size_t count, mask;
} Uses;

static Use *use_of(Uses *all, uint32_t slot) {
    uint32_t block = slot / BLOCK_ROWS;
    size_t at = block * 0x9e3779b97f4a7c15u >> 32 & all->mask;
    while (all->places[at] && all->places[at]->block != block)
        at = (at + 1) & all->mask;
    if (!all->places[at])
        *(all->places[at] = all->uses + all->count++) = (Use){block};
    return all->places[at];
}

/* The fields of `blocks.Touched`. */
enum { WRITTEN, FILLED, ONLY_READ, CONTINUED, EARLIER_ROWS };

static PyObject *list_blocks(const Uses *all, int kind, int64_t *numbers) {
    size_t count = 0;
    for (const Use *use = all->uses; use < all->uses + all->count; use++)
        if (kind == WRITTEN     ? use->written
            : kind == FILLED    ? use->filled
            : kind == ONLY_READ ? !use->written
                                : use->read && use->written && !use->opened)
            numbers[count++] = kind == EARLIER_ROWS ? use->first_offset : use->block;
    return PyBytes_FromStringAndSize((char *)numbers, count * sizeof *numbers);
}

static void find_uses(Uses *all, const Entry *row, size_t count) {
    for (; count--; row++) {
        uint32_t slot = row->slot, offset = slot % BLOCK_ROWS;
        Use *use = use_of(all, slot);
        if (!use->written)
            use->first_offset = offset;
        use->written = 1;
        use->opened |= offset == 0;
        use->filled |= offset == BLOCK_ROWS - 1;
        if (row->position)
            use_of(all, row->previous)->read = 1;
    }
}

static PyObject *touched(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    if (!PyArg_ParseTuple(arguments, "y*", &table))
        return NULL;
    size_t most = 2 * COUNT(table, Entry), places = 1;
    while (places < 2 * most)
        places *= 2;
    Uses all = {PyMem_New(Use, most), PyMem_Calloc(places, sizeof(Use *)), 0, places - 1};
    int64_t *numbers = PyMem_New(int64_t, most);
    PyObject *result;
    if (all.uses && all.places && numbers) {
        find_uses(&all, table.buf, COUNT(table, Entry));
#define LIST(kind) list_blocks(&all, kind, numbers)
        result = Py_BuildValue("NNNNN", LIST(WRITTEN), LIST(FILLED), LIST(ONLY_READ),
                               LIST(CONTINUED), LIST(EARLIER_ROWS));
    } else
        result = PyErr_NoMemory();
    PyMem_Free(all.uses);
    PyMem_Free(all.places);
    PyMem_Free(numbers);
    RELEASE(&table);
    return result;
}

static PyObject *note(PyObject *module, PyObject *arguments) {
    Py_buffer numbers, sums, seals, latest;
    unsigned long long owner;
    if (!PyArg_ParseTuple(arguments, "y*z*y*Kw*", &numbers, &sums, &seals, &owner, &latest))
        return NULL;
    size_t blocks = Py_MIN(COUNT(seals, Seal), COUNT(latest, Latest));
    size_t covered = offsetof(Seal, checksum);
    int fits = !sums.buf || sums.len == numbers.len, same = 1;
    for (size_t index = 0; fits && index < COUNT(numbers, Word64); index++) {
        uint64_t block = ((Word64 *)numbers.buf)[index];
        if (!(fits = block < blocks))
            break;
        const Seal *seal = (Seal *)seals.buf + block;
        Latest *before = (Latest *)latest.buf + block;
        Latest now = {
            ((uint64_t)checksum(seal, covered, 0) << 32 | checksum(seal, covered, covered)) ^ owner,
            sums.buf ? ((Word64 *)sums.buf)[index] : before->data,
        };
        same &= now.seal == before->seal && now.data == before->data;
        *before = now;
    }
    RELEASE(&numbers, &sums, &seals, &latest);
    return fits ? PyBool_FromLong(same)
                : PyErr_Format(PyExc_IndexError, "a block lies outside the cache");
}

static PyMethodDef methods[] = {METHOD(advance), METHOD(touched), METHOD(note), {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_blocks", .m_methods = methods};

PyMODINIT_FUNC PyInit__blocks(void) { return PyModuleDef_Init(&definition); }
