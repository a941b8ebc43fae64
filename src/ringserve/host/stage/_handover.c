/* The waits and wake-ups by which a batch passes from one process of a host to the next.
 *
 * A token waits for each of these, and Python that has slept for some milliseconds runs many times
 * slower than usual. flags.py has the rules, and journal/decisions/quick-hops.md the measurements.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <pthread.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include "classes.h"
#include "flags.h"

#define MAX_NOTICE_BYTES 1024

typedef struct {
    PyObject_HEAD
    Py_buffer memory;
    Shared *shared;
    PyObject *outcomes[3];
    double patience_s;
} Flags;

static PyObject *flags_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Flags *self = (Flags *)PyType_GenericAlloc(type, 0);
    PyObject *outcomes[3];
    if (self && PyArg_ParseTuple(args, "w*(OOO)d", &self->memory, &outcomes[SET],
                                 &outcomes[PENDING], &outcomes[VOID], &self->patience_s)) {
        for (int each = 0; each < 3; each++) self->outcomes[each] = Py_NewRef(outcomes[each]);
        self->shared = self->memory.buf;
        if (self->memory.len == sizeof(Shared)) return (PyObject *)self;
        PyErr_SetString(PyExc_ValueError, "the flags' memory has the wrong size");
    }
    Py_XDECREF((PyObject *)self);
    return NULL;
}

static void flags_dealloc(Flags *self) {
    PyBuffer_Release(&self->memory);
    for (int each = 0; each < 3; each++) Py_XDECREF(self->outcomes[each]);
    free_object(self);
}

static PyObject *flags_open(Flags *self, PyObject *number) {
    uint32_t flag = PyLong_AsUnsignedLong(number);
    if (PyErr_Occurred()) return NULL;
    self->shared->words[flag % WORDS] = flag | PENDING_BIT;
    Py_RETURN_NONE;
}

static PyObject *finish(Flags *self, PyObject *number, int outcome) {
    uint32_t flag = PyLong_AsUnsignedLong(number), pending = flag | PENDING_BIT;
    if (PyErr_Occurred()) return NULL;
    uint32_t word = outcome == SET ? flag : 0;
    if (atomic_compare_exchange_strong(&self->shared->words[flag % WORDS], &pending, word))
        wake_sleepers(&self->shared->words[flag % WORDS]);
    Py_RETURN_NONE;
}

static PyObject *flags_set(Flags *self, PyObject *number) { return finish(self, number, SET); }
static PyObject *flags_void(Flags *self, PyObject *number) { return finish(self, number, VOID); }

static void expect(Shared *shared, uint32_t flag, double at) {
    shared->writers_core[flag % WORDS] = sched_getcpu();
    shared->due[flag % WORDS] = at;
}

static PyObject *flags_expect(Flags *self, PyObject *args) {
    uint32_t flag;
    double at;
    if (!PyArg_ParseTuple(args, "Id", &flag, &at)) return NULL;
    expect(self->shared, flag, at);
    Py_RETURN_NONE;
}

static PyObject *flags_expect_soon(Flags *self, PyObject *number) {
    uint32_t flag = PyLong_AsUnsignedLong(number);
    if (PyErr_Occurred()) return NULL;
    expect(self->shared, flag, clock_now() + AWAKE_S);
    wake_sleepers(&self->shared->words[flag % WORDS]);
    Py_RETURN_NONE;
}

static PyObject *flags_set_for(Flags *self, PyObject *number) {
    uint32_t flag = PyLong_AsUnsignedLong(number);
    if (PyErr_Occurred()) return NULL;
    int is_set = outcome_of(self->shared, flag) == SET;
    return PyFloat_FromDouble(is_set ? self->shared->due[flag % WORDS] : INFINITY);
}

static PyObject *flags_peek(Flags *self, PyObject *number) {
    uint32_t flag = PyLong_AsUnsignedLong(number);
    return PyErr_Occurred() ? NULL : Py_NewRef(self->outcomes[outcome_of(self->shared, flag)]);
}

static PyObject *flags_wait(Flags *self, PyObject *number) {
    uint32_t flag = PyLong_AsUnsignedLong(number);
    if (PyErr_Occurred()) return NULL;
    Py_BEGIN_ALLOW_THREADS
    await_flag(self->shared, flag, self->patience_s);
    Py_END_ALLOW_THREADS
    return flags_peek(self, number);
}

static PyMethodDef flags_methods[] = {
    {"open", (PyCFunction)flags_open, METH_O},
    {"set", (PyCFunction)flags_set, METH_O},
    {"void", (PyCFunction)flags_void, METH_O},
    {"expect", (PyCFunction)flags_expect, METH_VARARGS},
    {"expect_soon", (PyCFunction)flags_expect_soon, METH_O},
    {"set_for", (PyCFunction)flags_set_for, METH_O},
    {"peek", (PyCFunction)flags_peek, METH_O},
    {"wait", (PyCFunction)flags_wait, METH_O},
    {NULL},
};

typedef struct {
    PyObject_HEAD
    pthread_mutex_t lock;
    int channel, timer, closed, has_sent;
    double at;
    Py_ssize_t size;
    char notice[MAX_NOTICE_BYTES];
} Announcer;

static PyObject *announcer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int channel;
    if (!PyArg_ParseTuple(args, "i", &channel)) return NULL;
    Announcer *self = (Announcer *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    pthread_mutex_init(&self->lock, NULL);
    self->channel = channel;
    self->timer = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC);
    if (self->timer >= 0) return (PyObject *)self;
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DECREF((PyObject *)self);
    return NULL;
}

static void announcer_dealloc(Announcer *self) {
    close(self->timer);
    free_object(self);
}

static PyObject *announcer_run(Announcer *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    for (int closed = 0; !closed;) {
        uint64_t expirations;
        if (read(self->timer, &expirations, sizeof expirations) < 0 && errno != EINTR) break;
        pthread_mutex_lock(&self->lock);
        /* The timer may have been that of a cancelled notice. The margin is for rounding. */
        if (self->size && clock_now() > self->at - 1e-6) {
            /* If the agent has gone, the stage's loop will find that too. */
            while (send(self->channel, self->notice, self->size, MSG_NOSIGNAL) < 0)
                if (errno != EINTR) break;
            self->size = 0;
            self->has_sent = 1;
        }
        closed = self->closed;
        pthread_mutex_unlock(&self->lock);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *replace_notice(Announcer *self, const char *notice, Py_ssize_t size, double at,
                                int closes) {
    pthread_mutex_lock(&self->lock);
    int had_sent = self->has_sent;
    self->has_sent = 0;
    memcpy(self->notice, notice, size);
    self->size = size;
    self->at = at;
    self->closed |= closes;
    pthread_mutex_unlock(&self->lock);
    struct itimerspec when = {.it_value = timespec_of(at)};
    if (at && timerfd_settime(self->timer, TFD_TIMER_ABSTIME, &when, NULL))
        return PyErr_SetFromErrno(PyExc_OSError);
    return PyBool_FromLong(had_sent);
}

static PyObject *announcer_send_at(Announcer *self, PyObject *args) {
    const char *notice;
    Py_ssize_t size;
    double at;
    if (!PyArg_ParseTuple(args, "y#d", &notice, &size, &at)) return NULL;
    if (size > MAX_NOTICE_BYTES) return PyErr_Format(PyExc_ValueError, "the notice is too long");
    return replace_notice(self, notice, size, at, 0);
}

static PyObject *announcer_cancel(Announcer *self, PyObject *unused) {
    return replace_notice(self, "", 0, 0, 0);
}

static PyObject *announcer_close(Announcer *self, PyObject *unused) {
    return replace_notice(self, "", 0, clock_now(), 1);
}

static PyMethodDef announcer_methods[] = {
    {"run", (PyCFunction)announcer_run, METH_NOARGS},
    {"send_at", (PyCFunction)announcer_send_at, METH_VARARGS},
    {"cancel", (PyCFunction)announcer_cancel, METH_NOARGS},
    {"close", (PyCFunction)announcer_close, METH_NOARGS},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_handover"};

PyMODINIT_FUNC PyInit__handover(void) {
    PyObject *module = PyModule_Create(&definition);
    if (!module || PyModule_AddIntMacro(module, WORDS) ||
        PyModule_AddIntConstant(module, "MEMORY_BYTES", sizeof(Shared)) ||
        PyModule_AddIntConstant(module, "LAST_FLAG", PENDING_BIT - 1) ||
        add_type(module, "_handover.Flags", sizeof(Flags), flags_new, flags_dealloc,
                 flags_methods) ||
        add_type(module, "_handover.Announcer", sizeof(Announcer), announcer_new,
                 announcer_dealloc, announcer_methods))
        Py_CLEAR(module);
    return module;
}
