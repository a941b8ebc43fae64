/* The passes behind sums.py. */

#include "native.h"

#include "checksum.h"

#define COVERED offsetof(Entry, table_sum)

FOR_EACH_PROCESSOR
static uint32_t sum_of(const void *memory, size_t size, size_t place) {
    return checksum(memory, size, place);
}

/* The checksum is a sum, so the terms of the two fields that it leaves out can be taken off. */
static uint32_t sum_of_table(const Py_buffer *table, const Py_buffer *attachment) {
    uint32_t sum = sum_of(table->buf, table->len, 0);
    for (size_t at = COVERED; at < (size_t)table->len; at += sizeof(Entry))
        sum -= checksum((char *)table->buf + at, sizeof(Entry) - COVERED, at / 4);
    return sum + sum_of(attachment->buf, attachment->len, table->len / 4) + attachment->len;
}

static int is_table(const Py_buffer *table) {
    if (table->len && table->len % sizeof(Entry) == 0)
        return 1;
    PyErr_SetString(PyExc_ValueError, "a table must be one or more whole entries");
    return 0;
}

static PyObject *stamp_table(PyObject *module, PyObject *arguments) {
    Py_buffer table, attachment;
    if (!PyArg_ParseTuple(arguments, "w*y*", &table, &attachment))
        return NULL;
    if (is_table(&table))
        ((Entry *)table.buf)->table_sum = sum_of_table(&table, &attachment);
    RELEASE(&table, &attachment);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *table_is_sound(PyObject *module, PyObject *arguments) {
    Py_buffer table, attachment;
    if (!PyArg_ParseTuple(arguments, "y*y*", &table, &attachment))
        return NULL;
    int sound =
        is_table(&table) && ((Entry *)table.buf)->table_sum == sum_of_table(&table, &attachment);
    RELEASE(&table, &attachment);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(sound);
}

static PyObject *of_rows(PyObject *module, PyObject *arguments) {
    Py_buffer rows;
    int count;
    if (!PyArg_ParseTuple(arguments, "y*i", &rows, &count))
        return NULL;
    PyObject *result = count > 0 && rows.len % count == 0
                           ? PyBytes_FromStringAndSize(NULL, count * sizeof(uint32_t))
                           : PyErr_Format(PyExc_ValueError, "these are not %d rows", count);
    if (result) {
        uint32_t *sums = (uint32_t *)PyBytes_AsString(result);
        size_t size = rows.len / count;
        Py_BEGIN_ALLOW_THREADS
        for (int row = 0; row < count; row++)
            sums[row] = sum_of((char *)rows.buf + row * size, size, 0);
        Py_END_ALLOW_THREADS
    }
    RELEASE(&rows);
    return result;
}

static PyObject *carried(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    if (!PyArg_ParseTuple(arguments, "y*", &table))
        return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, COUNT(table, Entry) * sizeof(uint32_t));
    uint32_t *sums = result ? (uint32_t *)PyBytes_AsString(result) : NULL;
    for (size_t row = 0; sums && row < COUNT(table, Entry); row++)
        sums[row] = ((Entry *)table.buf)[row].row_sum;
    RELEASE(&table);
    return result;
}

static PyObject *carry(PyObject *module, PyObject *arguments) {
    Py_buffer table, sums;
    if (!PyArg_ParseTuple(arguments, "w*y*", &table, &sums))
        return NULL;
    if (COUNT(sums, Word32) != COUNT(table, Entry))
        PyErr_SetString(PyExc_ValueError, "a table needs one sum for each row");
    else
        for (size_t row = 0; row < COUNT(table, Entry); row++)
            ((Entry *)table.buf)[row].row_sum = ((Word32 *)sums.buf)[row];
    RELEASE(&table, &sums);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {METHOD(stamp_table), METHOD(table_is_sound), METHOD(of_rows),
                                METHOD(carried),     METHOD(carry),          {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sums", .m_methods = methods};

PyMODINIT_FUNC PyInit__sums(void) { return PyModuleDef_Init(&definition); }
