/* Moves records between memory and a link's blocking sockets, without the interpreter.
 *
 * A sender's thread runs no Python from its start to its end. A receiver's asks Python only where a
 * batch is to go, and tells it when that has arrived.
 */

#include "native.h"

#include <endian.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "cipher.h"
#include "classes.h"
#include "flags.h"
#include "outbox.h"

/* Each socket may wait for the delayed acknowledgement of one packet of up to 64 KiB. */
#define MIN_WINDOW_BYTES (256 << 10)
#define PACKET_BYTES (64 << 10)
#define MAX_SOCKETS 16
/* The longest sleep between two readings of the backlog. */
#define POLL_S 0.005

/* One end of a link. Records take its sockets in turn. */
typedef struct {
    PyObject_HEAD
    int sockets[MAX_SOCKETS], count, turn;
    Cipher cipher;
    char *sealed; /* Room for one encrypted body. */
} End;

static void end_dealloc(End *end) {
    free(end->sealed);
    free_object(end);
}

static End *end_new(PyTypeObject *type, PyObject *sockets, PyObject *cipher) {
    Py_ssize_t count = PyTuple_Size(sockets);
    if (count < 1 || count > MAX_SOCKETS)
        return (End *)PyErr_Format(PyExc_ValueError, "a link has 1 to %d sockets", MAX_SOCKETS);
    End *end = (End *)PyType_GenericAlloc(type, 0);
    if (!end) return NULL;
    if (!(end->sealed = aligned_alloc(LINE_BYTES, MAX_RECORD_BYTES + LINE_BYTES))) PyErr_NoMemory();
    for (; end->count < count && !PyErr_Occurred(); end->count++)
        end->sockets[end->count] = PyObject_AsFileDescriptor(PyTuple_GetItem(sockets, end->count));
    if (PyErr_Occurred() || !to_cipher(cipher, &end->cipher)) Py_CLEAR(end);
    return end;
}

enum { CLOSED = -1, CHANGED = -2 };

/* Takes 0, an errno or one of those. False means that an exception is set. */
static int succeeded(int error) {
    errno = error;
    if (error > 0) PyErr_SetFromErrno(PyExc_OSError);
    if (error < 0)
        PyErr_SetString(PyExc_ConnectionError, error == CLOSED
                                                   ? "the other end closed it"
                                                   : "its bytes were changed on the way");
    return !error;
}

/* Sends or receives every part whole. Returns what `succeeded` takes, as most calls here do. */
static int move_all(End *end, struct iovec *parts, int count, int sends) {
    int sock = end->sockets[end->turn];
    for (ssize_t moved = 0;;) {
        for (; count && (size_t)moved >= parts->iov_len; parts++, count--) moved -= parts->iov_len;
        if (!count) return 0;
        *parts = (struct iovec){(char *)parts->iov_base + moved, parts->iov_len - moved};
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = count};
        moved = sends ? sendmsg(sock, &message, MSG_NOSIGNAL)
                      : recvmsg(sock, &message, MSG_WAITALL);
        if (!moved) return CLOSED;
        if (moved < 0 && errno != EINTR) return errno;
        moved = Py_MAX(moved, 0);
    }
}

/* Linux ends a time slice only at its next tick, up to 4 ms late, or when it is asked this. A stage
 * that has woken on this core would wait for as long. */
static void check_time_slice(void) {
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &(struct timespec){0});
}

/* The sending end */

typedef struct {
    End end;
    Outbox *outbox;
    int news; /* An eventfd, written when the outbox has news. */
    long long written;
    long long backlog; /* At most this many written bytes are unacknowledged. */
    long long unread;  /* Bytes written since the last reading of the backlog. */
} Writer;

static PyObject *writer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *sockets, *cipher;
    if (!PyArg_ParseTuple(args, "O!O", &PyTuple_Type, &sockets, &cipher)) return NULL;
    return (PyObject *)end_new(type, sockets, cipher);
}

static int send_record(Writer *self, Prefix prefix, const char *body, size_t size) {
    End *end = &self->end;
    prefix.size = htole32(size);
    struct iovec parts[] = {{&prefix, sizeof prefix}, {(char *)body, size}};
    if (end->cipher.begin) {
        if (apply_cipher(&end->cipher, parts[0], end->sealed, body, size, body, end->sealed + size))
            return EIO;
        parts[1] = (struct iovec){end->sealed, size + TAG_BYTES};
    }
    size = sizeof prefix + parts[1].iov_len;
    self->written += size;
    self->backlog += size;
    self->unread += size;
    int error = move_all(end, parts, 2, 1);
    end->turn = (end->turn + 1) % end->count;
    check_time_slice();
    return error;
}

static PyObject *writer_write(Writer *self, PyObject *args) {
    int kind, steady = 0, error = EMSGSIZE;
    double due_s;
    unsigned long long ticket;
    Py_buffer body;
    if (!PyArg_ParseTuple(args, "(idKy*)|p", &kind, &due_s, &ticket, &body, &steady)) return NULL;
    Prefix prefix = {kind, due_s > 0, steady, .ticket = htole64(ticket)};
    Py_BEGIN_ALLOW_THREADS
    if (body.len <= MAX_RECORD_BYTES) error = send_record(self, prefix, body.buf, body.len);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&body);
    return succeeded(error) ? Py_NewRef(Py_None) : NULL;
}

static int backlog_of(int sock) {
    int bytes;
    return ioctl(sock, TIOCOUTQ, &bytes) ? 0 : bytes;
}

/* If nobody has collected the readings, the last ones are merged. */
static void read_backlog(Writer *self, int had_work) {
    Outbox *box = self->outbox;
    self->backlog = self->unread = 0;
    for (int each = 0; each < self->end.count; each++)
        self->backlog += backlog_of(self->end.sockets[each]);
    Reading reading = {self->written - self->backlog, had_work || self->backlog >= MIN_WINDOW_BYTES,
                       clock_now()};
    pthread_mutex_lock(&box->lock);
    if (box->reading_count == MAX_READINGS)
        reading.was_busy &= box->readings[--box->reading_count].was_busy;
    box->readings[box->reading_count++] = reading;
    int is_filling = box->reading_count == MAX_READINGS / 2;
    pthread_mutex_unlock(&box->lock);
    if (is_filling) eventfd_write(self->news, 1);
}

/* How long to sleep before the next reading, while the wire carries the backlog away. */
static double drain_s(Writer *self, Pace pace) {
    double excess = Py_MAX(self->backlog - pace.window_bytes, pace.window_bytes / 2);
    return Py_MIN(excess / pace.rate, POLL_S);
}

/* An idle link carries `bytes` every `idle_s`, or every `steady_s` while rows are about. */
typedef struct {
    long long bytes;
    double idle_s, steady_s, next_at;
} Padding;

/* Sends one record, or waits a little. An order that has changed the `bell` ends the wait. */
static int take_turn(Writer *self, Padding *padding, uint32_t bell) {
    static char zeros[MAX_RECORD_BYTES];
    Outbox *box = self->outbox;
    double now = clock_now();
    pthread_mutex_lock(&box->lock);
    Turn turn = next_turn(box, self->backlog, now);
    Pace pace = box->pace;
    int is_empty = !box->lanes[0] && !box->lanes[1];
    pthread_mutex_unlock(&box->lock);
    int pads = pace.padding_bytes > 0;
    if (!turn.batch && !turn.flag && (pads || now >= padding->next_at))
        turn = (Turn){NULL, {PADDING}, zeros, pads ? pace.record_bytes : padding->bytes, 1};

    int is_full = turn.yields && self->backlog >= pace.window_bytes;
    int is_draining = is_full || (!turn.body && self->backlog >= MIN_WINDOW_BYTES);
    if (turn.flag) {
        await_flag(box->flags.buf, turn.flag, box->patience_s);
        read_backlog(self, 0);
    } else if (is_draining && self->unread) {
        read_backlog(self, 1);
    } else if (is_draining || !turn.body) {
        double idle_s = is_empty ? padding->next_at - now : POLL_S;
        sleep_while(&box->bell, bell, is_draining ? drain_s(self, pace) : idle_s);
        read_backlog(self, is_full);
    }
    if (is_full || !turn.body) return 0;

    turn.prefix.steady = now < pace.steady_until;
    int error = send_record(self, turn.prefix, turn.body, turn.size);
    padding->next_at = now + (turn.prefix.steady ? padding->steady_s : padding->idle_s);
    pthread_mutex_lock(&box->lock);
    int has_news = turn.batch ? !error && wrote(box, turn, now)
                              : pads && (box->pace.padding_bytes -= turn.size) <= 0;
    pthread_mutex_unlock(&box->lock);
    if (has_news) eventfd_write(self->news, 1);
    if (self->unread >= pace.window_bytes / 2) read_backlog(self, 1);
    return error;
}

static PyTypeObject *outbox_type;

static PyObject *writer_serve(Writer *self, PyObject *args) {
    Padding padding = {0};
    if (!PyArg_ParseTuple(args, "O!iLdd", outbox_type, &self->outbox, &self->news, &padding.bytes,
                          &padding.idle_s, &padding.steady_s))
        return NULL;
    int error = padding.bytes < 0 || padding.bytes > MAX_RECORD_BYTES ? EMSGSIZE : 0;
    Py_BEGIN_ALLOW_THREADS
    for (uint32_t bell; !error && (bell = self->outbox->bell, !self->outbox->is_closed);)
        error = take_turn(self, &padding, bell);
    Py_END_ALLOW_THREADS
    return succeeded(error) ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef writer_methods[] = {
    {"write", (PyCFunction)writer_write, METH_VARARGS},
    {"serve", (PyCFunction)writer_serve, METH_VARARGS},
    {NULL},
};

/* The receiving end. Nothing in a prefix is trusted: every size is checked against its room. */

typedef struct {
    End end;
    Prefix prefix;
    int has_prefix; /* The next record's prefix has been read, and its body not yet placed. */
    double gap_s, came_at;
    double gap_began_at; /* If the prefix that was read came late, or else 0. */
    uint64_t announced;  /* The ticket that was announced last. */
    _Atomic long long records;
} Reader;

static PyObject *reader_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *sockets, *cipher;
    double gap_s;
    if (!PyArg_ParseTuple(args, "O!Od", &PyTuple_Type, &sockets, &cipher, &gap_s)) return NULL;
    Reader *self = (Reader *)end_new(type, sockets, cipher);
    if (self) self->gap_s = gap_s;
    return (PyObject *)self;
}

/* Sleeps once for a whole body, and not for each of its packets. The sleep has a limit, since a
 * receive buffer may be too small for the body. */
static void await_bytes(int sock, int bytes) {
    setsockopt(sock, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
    poll(&(struct pollfd){sock, POLLIN}, 1, POLL_S * 1000);
    setsockopt(sock, SOL_SOCKET, SO_RCVLOWAT, &(int){1}, sizeof bytes);
}

static int receive_prefix(Reader *self) {
    End *end = &self->end;
    if (self->has_prefix) return 0;
    int was_due = self->prefix.steady;
    check_time_slice();
    int error = move_all(end, &(struct iovec){&self->prefix, sizeof(Prefix)}, 1, 0);
    double now = clock_now();
    self->gap_began_at = was_due && now - self->came_at > self->gap_s ? self->came_at : 0;
    self->came_at = now;
    size_t size = le32toh(self->prefix.size);
    if (error) return error;
    if (size > MAX_RECORD_BYTES) return EMSGSIZE;
    self->has_prefix = 1;
    if (!end->cipher.begin) return 0;
    if (size > PACKET_BYTES) await_bytes(end->sockets[end->turn], size + TAG_BYTES);
    /* An encrypted body needs no destination yet, and so no turn at the interpreter. */
    return move_all(end, &(struct iovec){end->sealed, size + TAG_BYTES}, 1, 0);
}

static int take_body(Reader *self, char *into, size_t room) {
    End *end = &self->end;
    size_t size = le32toh(self->prefix.size);
    int error = 0;
    if (size > room) return EMSGSIZE;
    if (!end->cipher.begin)
        error = move_all(end, &(struct iovec){into, size}, 1, 0);
    else if (apply_cipher(&end->cipher, (struct iovec){&self->prefix, sizeof(Prefix)}, into,
                          end->sealed, size, into, end->sealed + size))
        return CHANGED;
    end->turn = (end->turn + 1) % end->count;
    self->has_prefix = 0;
    self->records++;
    return error;
}

/* Takes the result of a call. False means that an exception is set. */
static int called(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

static PyObject *reader_read(Reader *self, PyObject *args) {
    PyObject *destination, *nearly_whole, *waited;
    int error;
    if (!PyArg_UnpackTuple(args, "read", 3, 3, &destination, &nearly_whole, &waited)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    error = receive_prefix(self);
    Py_END_ALLOW_THREADS
    if (!succeeded(error)) return NULL;
    double since = self->gap_began_at;
    if (since && !called(PyObject_CallFunction(waited, "dd", since, self->came_at))) return NULL;
    Prefix *next = &self->prefix, last = *next;
    unsigned long long ticket = le64toh(last.ticket);
    PyObject *view =
        PyObject_CallFunction(destination, "iKI", last.kind, ticket, le32toh(last.size));
    Py_buffer into;
    if (!view || PyObject_GetBuffer(view, &into, PyBUF_WRITABLE)) {
        Py_XDECREF(view);
        return NULL;
    }
    size_t room = into.len;
    Py_BEGIN_ALLOW_THREADS
    while (!(error = take_body(self, (char *)into.buf + (into.len - room), room))) {
        last = *next;
        size_t size = le32toh(last.size);
        room -= size;
        if (last.due) self->announced = last.ticket;
        if (last.kind != ROWS || last.due || !room) break;
        if (last.ticket == self->announced && room < size * 3 / 2) {
            Py_BLOCK_THREADS
            int has_raised = !called(PyObject_CallFunction(nearly_whole, "K", ticket));
            Py_UNBLOCK_THREADS
            if (has_raised) break;
        }
        if ((error = receive_prefix(self)) || self->gap_began_at) break;
        if (next->ticket != last.ticket || (next->kind != ROWS && next->kind != LAST_ROWS)) break;
    }
    Py_END_ALLOW_THREADS
    Py_ssize_t filled = into.len - room;
    PyBuffer_Release(&into);
    int has_failed = PyErr_Occurred() || !succeeded(error);
    PyObject *body = has_failed ? NULL : PySequence_GetSlice(view, 0, filled);
    Py_DECREF(view);
    return body ? Py_BuildValue("idKN", last.kind, last.due * DUE_S, ticket, body) : NULL;
}

static PyObject *reader_records(Reader *self, PyObject *unused) {
    return PyLong_FromLongLong(self->records);
}

static PyMethodDef reader_methods[] = {
    {"read", (PyCFunction)reader_read, METH_VARARGS},
    {"records", (PyCFunction)reader_records, METH_NOARGS},
    {NULL},
};

static PyObject *backlog_bytes(PyObject *module, PyObject *sock) {
    int descriptor = PyObject_AsFileDescriptor(sock);
    return descriptor < 0 ? NULL : PyLong_FromLong(backlog_of(descriptor));
}

static PyMethodDef functions[] = {{"backlog_bytes", backlog_bytes, METH_O}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pump", .m_methods = functions};

#define CONSTANT(name) PyModule_AddIntConstant(module, #name, name)

PyMODINIT_FUNC PyInit__pump(void) {
    PyObject *module = PyModule_Create(&definition);
    if (!module || CONSTANT(MAX_RECORD_BYTES) || CONSTANT(MIN_WINDOW_BYTES) ||
        CONSTANT(MAX_SOCKETS) || CONSTANT(HEADER) || CONSTANT(ROWS) || CONSTANT(LAST_ROWS) ||
        CONSTANT(ABORT) || CONSTANT(PADDING) ||
        add_type(module, "_pump.Writer", sizeof(Writer), writer_new, end_dealloc,
                 writer_methods) ||
        add_type(module, "_pump.Reader", sizeof(Reader), reader_new, end_dealloc, reader_methods) ||
        add_type(module, "_pump.Outbox", sizeof(Outbox), outbox_new, outbox_dealloc,
                 outbox_methods) ||
        !(outbox_type = (PyTypeObject *)PyObject_GetAttrString(module, "Outbox")))
        Py_CLEAR(module);
    return module;
}
