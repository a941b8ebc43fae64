/* What the classes of the C modules share. Include it after Python.h. */

static inline int add_type(PyObject *module, const char *name, int size, void *new, void *dealloc,
                           PyMethodDef *methods) {
    PyType_Slot slots[] = {
        {Py_tp_new, new}, {Py_tp_dealloc, dealloc}, {Py_tp_methods, methods}, {0, NULL}};
    PyObject *type = PyType_FromSpec(&(PyType_Spec){name, size, 0, Py_TPFLAGS_DEFAULT, slots});
    int failed = !type || PyModule_AddType(module, (PyTypeObject *)type);
    Py_XDECREF(type);
    return failed;
}

static inline void free_object(void *self) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)self);
    PyObject_Free(self);
    Py_DECREF(type);
}
