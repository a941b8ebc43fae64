/* Hashes scattered blocks of a cache. A Python loop over them would cost more than the hash. */

#include "native.h"

static void hash_plane(PyObject *hash, const Py_buffer *plane, const Py_buffer *numbers,
                       Word64 *sums) {
    for (size_t index = 0; index < COUNT(*numbers, Word64); index++) {
        uint64_t block = ((Word64 *)numbers->buf)[index];
        if (plane->ndim != 2 || block >= (uint64_t)plane->shape[0]) {
            PyErr_SetString(PyExc_IndexError, "a block lies outside the cache");
            return;
        }
        Py_ssize_t size = plane->shape[1];
        PyObject *bytes =
            PyMemoryView_FromMemory((char *)plane->buf + block * size, size, PyBUF_READ);
        PyObject *sum = PyObject_CallFunction(hash, "NK", bytes, (unsigned long long)sums[index]);
        if (!sum)
            return;
        sums[index] = PyLong_AsUnsignedLongLongMask(sum);
        Py_DECREF(sum);
    }
}

static PyObject *hash_blocks(PyObject *module, PyObject *arguments) {
    PyObject *hash, *array;
    Py_buffer plane = {0}, numbers, sums;
    if (!PyArg_ParseTuple(arguments, "OOy*w*", &hash, &array, &numbers, &sums))
        return NULL;
    if (sums.len != numbers.len)
        PyErr_SetString(PyExc_ValueError, "each block needs one sum");
    else if (!PyObject_GetBuffer(array, &plane, PyBUF_C_CONTIGUOUS))
        hash_plane(hash, &plane, &numbers, sums.buf);
    RELEASE(&plane, &numbers, &sums);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {METHOD(hash_blocks), {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_memory", .m_methods = methods};

PyMODINIT_FUNC PyInit__memory(void) { return PyModuleDef_Init(&definition); }
