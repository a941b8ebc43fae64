/* Writes a batch's rows into a usage record, and copies a record to a file. record.py has the
 * format and its rules, and record_copy.py those of the copy. */

#include "native.h"

#include "flags.h"

/* The start of a record. `record.USED` and its neighbours name these words. */
typedef struct {
    _Atomic uint64_t used;
    uint64_t dropped, dropped_confirmed, label_size;
    _Atomic uint32_t asked, copied;
    _Atomic uint64_t is_copied;
} Header;

#define HEADER_BYTES 1024

/* `record.ENTRY`. */
typedef struct {
    uint64_t mark, confirmed, request[2], session, tenant;
    double began;
    uint32_t start, placement;
} Kept;

/* `record.NOWHERE`. */
enum { NOWHERE = 0 };

/* `record.SEAT`. */
typedef struct {
    uint64_t session;
    uint32_t entry, serial;
} Seat;

typedef struct {
    Py_buffer seats, entries;
    PyObject *spare;
    unsigned int serial;
} Record;

static uint32_t choice_of(const Entry *row) { return row->flags >> CHOICE_SHIFT << CHOICE_SHIFT; }

/* A later choice runs its prompt's rows and then its own, which are two ranges. So each range is
 * recorded as a session of its own. */
static uint64_t session_of(const Entry *row) { return row->session ^ choice_of(row); }

/* Give a session the last of the spare entries. Return 0 if there is none, or on an error. */
static int take_seat(Record *record, Seat *seat, const Entry *row) {
    Py_ssize_t left = PyList_Size(record->spare);
    if (!left)
        return 0;
    size_t index = PyLong_AsSize_t(PyList_GetItem(record->spare, left - 1));
    if (index >= COUNT(record->entries, Kept)) {
        PyErr_SetString(PyExc_IndexError, "an entry lies outside the record");
        return 0;
    }
    Kept *entry = (Kept *)record->entries.buf + index;
    entry->request[0] = row->request[0];
    entry->request[1] = row->request[1];
    entry->session = session_of(row);
    entry->tenant = row->tenant;
    entry->began = row->began;
    entry->start = seat->session == entry->session ? seat->serial : choice_of(row) | row->position;
    entry->placement = row->placement;
    record->serial = record->serial % UINT32_MAX + 1;
    *seat = (Seat){entry->session, index, index == NOWHERE ? entry->start : record->serial};
    return !PySequence_DelItem(record->spare, left - 1);
}

static int mark(Record *record, const Entry *row) {
    uint32_t number = row->seat;
    if (number >= COUNT(record->seats, Seat)) {
        PyErr_SetString(PyExc_IndexError, "a row names a seat that does not exist");
        return 0;
    }
    Seat *seat = (Seat *)record->seats.buf + number;
    int has_entry = seat->session == session_of(row) && seat->entry != NOWHERE;
    if (!has_entry && !take_seat(record, seat, row))
        return 0;
    /* The release store keeps the order that the agent relies on: entry, then mark. */
    uint64_t mark = ((uint64_t)seat->serial << 32) + (choice_of(row) | row->position) + 1;
    if (seat->entry < COUNT(record->entries, Kept))
        __atomic_store_n(&((Kept *)record->entries.buf)[seat->entry].mark, mark, __ATOMIC_RELEASE);
    return 1;
}

static void ask_for_copy(Header *header) {
    header->asked++;
    wake_sleepers(&header->asked);
}

static PyObject *add(PyObject *module, PyObject *arguments) {
    Py_buffer table, start;
    Record record;
    unsigned int left_out;
    if (!PyArg_ParseTuple(arguments, "y*Iw*w*w*O!I", &table, &left_out, &start, &record.seats,
                          &record.entries, &PyList_Type, &record.spare, &record.serial))
        return NULL;
    const Entry *rows = table.buf;
    size_t done = 0, marked = 0;
    for (; done < COUNT(table, Entry); done++) {
        if (rows[done].flags & left_out)
            continue;
        if (!mark(&record, rows + done))
            break;
        marked++;
    }
    if (marked && COUNT(start, Header) && ((Header *)start.buf)->is_copied)
        ask_for_copy(start.buf);
    RELEASE(&table, &start, &record.seats, &record.entries);
    return PyErr_Occurred() ? NULL : Py_BuildValue("nI", (Py_ssize_t)done, record.serial);
}

static PyObject *await_copy(PyObject *module, PyObject *arguments) {
    Py_buffer start;
    unsigned int given_up;
    double most_s;
    if (!PyArg_ParseTuple(arguments, "w*Id", &start, &given_up, &most_s))
        return NULL;
    Header *header = start.buf;
    if (COUNT(start, Header) && header->is_copied && (int32_t)(header->copied - given_up) >= 0) {
        uint32_t copied;
        given_up = header->asked;
        if (header->copied != given_up) {
            PyThreadState *state = PyEval_SaveThread();
            double left_s = most_s, deadline = clock_now() + most_s;
            for (; (copied = header->copied) != given_up && left_s > 0 && header->is_copied;
                 left_s = deadline - clock_now())
                sleep_while(&header->copied, copied, left_s);
            PyEval_RestoreThread(state);
        }
    }
    RELEASE(&start);
    return PyLong_FromUnsignedLong(given_up);
}

/* `record_copy.check_words`. */
static uint64_t check_word(const Kept *entry) {
    uint64_t words[8], sum = 1;
    memcpy(words, entry, sizeof words);
    words[1] = 0;
    for (int i = 0; i < 8; i++) {
        sum = (sum ^ words[i]) * 0x9E3779B97F4A7C15u;
        sum ^= sum >> 32;
    }
    return sum;
}

/* Bring one entry's copy up to date, and return whether it changed. */
static int follow(Kept *entry, Kept *copy) {
    for (;;) {
        uint64_t mark = __atomic_load_n(&entry->mark, __ATOMIC_ACQUIRE);
        uint64_t confirmed = __atomic_load_n(&entry->confirmed, __ATOMIC_ACQUIRE);
        if (copy->mark == (mark == confirmed ? 0 : mark))
            return 0;
        Kept now = *entry;
        atomic_thread_fence(memory_order_acquire);
        /* Another session gets an entry only after its last mark has been confirmed. */
        if (__atomic_load_n(&entry->confirmed, __ATOMIC_ACQUIRE) != confirmed ||
            __atomic_load_n(&entry->mark, __ATOMIC_ACQUIRE) != mark)
            continue;
        now.mark = mark;
        now.confirmed = check_word(&now);
        *copy = mark == confirmed ? (Kept){0} : now;
        return 1;
    }
}

static PyObject *copy(PyObject *module, PyObject *arguments) {
    Py_buffer start, entries, copies;
    int file;
    double idle_s;
    if (!PyArg_ParseTuple(arguments, "w*w*w*id", &start, &entries, &copies, &file, &idle_s))
        return NULL;
    Header *header = start.buf;
    Kept *kept = copies.buf;
    size_t room = Py_MIN(COUNT(entries, Kept), COUNT(copies, Kept)), reach = room;
    size_t first = 0, end = 0; /* The entries that the file lacks. */
    PyThreadState *state = PyEval_SaveThread();
    while (COUNT(start, Header)) {
        uint32_t asked = header->asked;
        size_t used = header->used;
        for (size_t i = NOWHERE + 1; i < Py_MIN(Py_MAX(used, reach), room); i++)
            if (follow((Kept *)entries.buf + i, kept + i)) {
                first = first < end ? Py_MIN(first, i) : i;
                end = Py_MAX(end, i + 1);
            }
        reach = used;
        ssize_t size = (end - first) * sizeof(Kept);
        if (size && pwrite(file, kept + first, size, HEADER_BYTES + first * sizeof(Kept)) == size)
            first = end = 0;
        if (used > room || !idle_s || !header->is_copied)
            break;
        header->copied = asked;
        wake_sleepers(&header->copied);
        sleep_while(&header->asked, asked, idle_s);
    }
    PyEval_RestoreThread(state);
    RELEASE(&start, &entries, &copies);
    return PyBool_FromLong(first == end);
}

static PyObject *stop_copying(PyObject *module, PyObject *arguments) {
    Py_buffer start;
    if (!PyArg_ParseTuple(arguments, "w*", &start))
        return NULL;
    if (COUNT(start, Header)) {
        ((Header *)start.buf)->is_copied = 0;
        ask_for_copy(start.buf);
    }
    RELEASE(&start);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    METHOD(add), METHOD(await_copy), METHOD(copy), METHOD(stop_copying), {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_record", .m_methods = methods};

PyMODINIT_FUNC PyInit__record(void) { return PyModuleDef_Init(&definition); }
