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

static int stamp(const Entry *row, size_t count, Seal *seals, Word64 *authors, size_t blocks,
                 volatile Word64 *used) {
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
        authors[block] = row->request[0] ^ row->flags >> CHOICE_SHIFT;
    }
    return 1;
}

static PyObject *advance(PyObject *module, PyObject *arguments) {
    Py_buffer table, seals, authors, used, released;
    if (!PyArg_ParseTuple(arguments, "y*w*w*w*y*", &table, &seals, &authors, &used, &released))
        return NULL;
    size_t rows = COUNT(table, Entry), blocks = Py_MIN(COUNT(seals, Seal), COUNT(released, char));
    int done = COUNT(used, Word64) && COUNT(authors, Word64) >= blocks
               && continues(table.buf, rows, seals.buf, blocks, released.buf)
               && stamp(table.buf, rows, seals.buf, authors.buf, blocks, used.buf);
    RELEASE(&table, &seals, &authors, &used, &released);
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

/* Whether every number names a block, whose seal is then on its way into the cache. */
static int fetch_seals(const Py_buffer *numbers, const Py_buffer *seals, size_t blocks) {
    for (size_t index = 0; index < COUNT(*numbers, Word64); index++) {
        uint64_t block = ((Word64 *)numbers->buf)[index];
        if (block >= Py_MIN(blocks, COUNT(*seals, Seal))) {
            PyErr_SetString(PyExc_IndexError, "a block lies outside the cache");
            return 0;
        }
        __builtin_prefetch((Seal *)seals->buf + block);
    }
    return 1;
}

/* The numbers are this process's own, so they can be read twice. */
#define FOR_EACH_BLOCK(blocks)                                                                     \
    if (fetch_seals(&numbers, &seals, blocks))                                                     \
        for (Word64 *each = numbers.buf, *end = each + COUNT(numbers, Word64); each < end; each++)

static PyObject *note(PyObject *module, PyObject *arguments) {
    Py_buffer numbers, sums, seals, latest;
    unsigned long long owner;
    if (!PyArg_ParseTuple(arguments, "y*z*y*Kw*", &numbers, &sums, &seals, &owner, &latest))
        return NULL;
    size_t covered = offsetof(Seal, checksum);
    Word64 *sum = sums.buf;
    int same = 1;
    FOR_EACH_BLOCK(!sum || sums.len == numbers.len ? COUNT(latest, Latest) : 0) {
        const Seal *seal = (Seal *)seals.buf + *each;
        Latest *before = (Latest *)latest.buf + *each;
        Latest now = {
            ((uint64_t)checksum(seal, covered, 0) << 32 | checksum(seal, covered, covered)) ^ owner,
            sum ? *sum++ : before->data,
        };
        same &= now.seal == before->seal && now.data == before->data;
        *before = now;
    }
    RELEASE(&numbers, &sums, &seals, &latest);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(same);
}

static PyObject *seal(PyObject *module, PyObject *arguments) {
    Py_buffer numbers, seals, latest;
    if (!PyArg_ParseTuple(arguments, "y*w*y*", &numbers, &seals, &latest))
        return NULL;
    FOR_EACH_BLOCK(COUNT(latest, Latest)) {
        Latest noted = ((Latest *)latest.buf)[*each];
        ((Seal *)seals.buf)[*each].checksum = noted.seal ^ noted.data;
    }
    RELEASE(&numbers, &seals, &latest);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *swap(PyObject *module, PyObject *arguments) {
    Py_buffer numbers, seals, others;
    if (!PyArg_ParseTuple(arguments, "y*w*w*", &numbers, &seals, &others))
        return NULL;
    Seal *other = others.buf;
    int were_empty = 1;
    FOR_EACH_BLOCK(COUNT(others, Seal) == COUNT(numbers, Word64) ? SIZE_MAX : 0) {
        Seal *place = (Seal *)seals.buf + *each, before = *place;
        were_empty &= !before.next_position;
        *place = *other;
        *other++ = before;
    }
    RELEASE(&numbers, &seals, &others);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(were_empty);
}

static PyMethodDef methods[] = {METHOD(advance), METHOD(touched), METHOD(note),
                                METHOD(seal),    METHOD(swap),    {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_blocks", .m_methods = methods};

PyMODINIT_FUNC PyInit__blocks(void) { return PyModuleDef_Init(&definition); }
