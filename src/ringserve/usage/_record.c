/* Writes a batch's rows into a usage record. record.py has the format and its rules. */

#include "native.h"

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

static PyObject *add(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    Record record;
    unsigned int left_out;
    if (!PyArg_ParseTuple(arguments, "y*Iw*w*O!I", &table, &left_out, &record.seats,
                          &record.entries, &PyList_Type, &record.spare, &record.serial))
        return NULL;
    const Entry *rows = table.buf;
    size_t done = 0;
    while (done < COUNT(table, Entry) && (rows[done].flags & left_out || mark(&record, rows + done)))
        done++;
    RELEASE(&table, &record.seats, &record.entries);
    return PyErr_Occurred() ? NULL : Py_BuildValue("nI", (Py_ssize_t)done, record.serial);
}

static PyMethodDef methods[] = {METHOD(add), {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_record", .m_methods = methods};

PyMODINIT_FUNC PyInit__record(void) { return PyModuleDef_Init(&definition); }
