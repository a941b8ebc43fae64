/* Moves runs of records between memory and a link's blocking sockets. records.py decides what.
 *
 * Only the cipher's call holds the interpreter, and it lets go while it works. The cipher is that
 * of the `cryptography` package, which is several times as fast as many systems' OpenSSL.
 *
 * A large encrypted record is lent to the kernel, which then need not clear pages and copy it. The
 * kernel may refer to those pages until the record has been read, if the reader shares that kernel.
 * So the reader sends receipts, and a record is lent only from a slot whose last one has a receipt.
 * Any other is copied. A forged receipt can only spoil a record, which then fails its tag.
 */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <endian.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "classes.h"
#include "clock.h"

#define MAX_RECORD_BYTES (256 << 10)
/* Each socket may wait for the delayed acknowledgement of one packet of up to 64 KiB. */
#define MIN_WINDOW_BYTES (256 << 10)
#define PACKET_BYTES (64 << 10)
#define LINE_BYTES 64
#define MAX_SOCKETS 16
#define TAG_BYTES 16
#define MAX_READINGS 64
#define LARGE_BYTES (32 << 10)
/* A slot has a line for the prefix, the body, and a line for the tag. */
#define SLOT_BYTES (MAX_RECORD_BYTES + 2 * LINE_BYTES)
#define HUGE_PAGE_BYTES (2 << 20)
#define LENT_BYTES (3 * HUGE_PAGE_BYTES)
#define SLOTS (LENT_BYTES / SLOT_BYTES)
/* A receipt is one byte on the first socket, and stands for so many large records. */
#define RECEIPT_RECORDS 8
/* The longest sleep between two readings of the backlog. */
#define POLL_S 0.005
/* A write returns after this long, so that a slow link's meter hears of it. */
#define TURN_S 0.02

enum { HEADER, ROWS, LAST_ROWS, ABORT, PADDING };

/* Each record begins with this. It is authenticated, and not encrypted. */
typedef struct {
    uint8_t kind, announces;
    uint8_t steady; /* The next record follows within gaps.STEADY_S. */
    uint8_t unused;
    uint32_t size; /* Of the body, without the tag. Both numbers are little-endian. */
    uint64_t ticket;
} Prefix;

/* One end of a link. Records take its sockets in turn. */
typedef struct {
    PyObject_HEAD
    int sockets[MAX_SOCKETS], count, turn;
    PyObject *cipher; /* Gives a call and a nonce for each record. NULL on a Unix socket. */
    char *sealed;     /* Room for one encrypted body. */
    Prefix prefix;
    long long large_records;
} End;

static void end_dealloc(End *end) {
    Py_XDECREF(end->cipher);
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
    if (cipher != Py_None && !PyErr_Occurred()) end->cipher = PyObject_GetIter(cipher);
    if (PyErr_Occurred()) Py_CLEAR(end);
    return end;
}

/* Encrypts or decrypts one body. False means that an exception is set. */
static int apply_cipher(End *end, char *from, size_t from_size, char *into, size_t into_size) {
    PyObject *next = PyIter_Next(end->cipher), *call, *nonce, *result = NULL;
    if (next && PyArg_UnpackTuple(next, "cipher", 2, 2, &call, &nonce))
        result = PyObject_CallFunction(
            call, "ONy#N", nonce, PyMemoryView_FromMemory(from, from_size, PyBUF_READ),
            (char *)&end->prefix, (Py_ssize_t)sizeof(Prefix),
            PyMemoryView_FromMemory(into, into_size, PyBUF_WRITE));
    Py_XDECREF(next);
    Py_XDECREF(result);
    return result != NULL;
}

/* Takes what `move_all` returned. False means that an exception is set. */
static int succeeded(int error) {
    errno = error;
    if (error > 0) PyErr_SetFromErrno(PyExc_OSError);
    if (error < 0) PyErr_SetString(PyExc_ConnectionError, "the other end closed it");
    return !error;
}

/* Sends or receives every part whole. Returns 0, an errno, or -1 at the socket's end. */
static int move_all(End *end, struct iovec *parts, int count, int sends) {
    int sock = end->sockets[end->turn];
    for (ssize_t moved = 0;;) {
        for (; count && (size_t)moved >= parts->iov_len; parts++, count--) moved -= parts->iov_len;
        if (!count) return 0;
        *parts = (struct iovec){(char *)parts->iov_base + moved, parts->iov_len - moved};
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = count};
        moved = sends ? sendmsg(sock, &message, MSG_NOSIGNAL)
                      : recvmsg(sock, &message, MSG_WAITALL);
        if (!moved) return -1;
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
    long long acknowledged;
    int was_busy;
    double at;
} Reading;

typedef struct {
    End end;
    int orders; /* Readable when the sender has been handed something. */
    long long record_bytes, window_bytes;
    double rate;
    long long written;
    long long backlog; /* At most this many written bytes are unacknowledged. */
    long long unread;  /* Bytes written since the last reading of the backlog. */
    Reading readings[MAX_READINGS];
    int reading_count;
    char *lent; /* The slots, or NULL if this writer cannot lend. */
    int pipe[2];
    long long receipts;
} Writer;

static void stop_lending(Writer *self) {
    if (!self->lent) return;
    munmap(self->lent, LENT_BYTES);
    close(self->pipe[0]);
    close(self->pipe[1]);
    self->lent = NULL;
}

static void writer_dealloc(Writer *self) {
    stop_lending(self);
    end_dealloc(&self->end);
}

static void start_lending(Writer *self) {
    if (pipe2(self->pipe, O_CLOEXEC)) return;
    self->lent = mmap(NULL, LENT_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(self->lent, LENT_BYTES, MADV_HUGEPAGE);
    fcntl(self->pipe[1], F_SETPIPE_SZ, 2 * MAX_RECORD_BYTES);
    if (self->lent == MAP_FAILED) stop_lending(self);
}

/* Where the next record's body is to be encrypted. */
static char *place_for(Writer *self, size_t size) {
    End *end = &self->end;
    if (size < LARGE_BYTES) return end->sealed;
    long long number = end->large_records++;
    if (number >= self->receipts * RECEIPT_RECORDS + SLOTS) {
        char receipts[256];
        ssize_t count = recv(end->sockets[0], receipts, sizeof receipts, MSG_DONTWAIT);
        self->receipts += Py_MAX(count, 0);
    }
    if (!self->lent || number >= self->receipts * RECEIPT_RECORDS + SLOTS) return end->sealed;
    return self->lent + number % SLOTS * SLOT_BYTES + LINE_BYTES;
}

/* Returns as `move_all` does. What a sandbox will not let it lend, it copies. */
static int lend(Writer *self, char *from, size_t size) {
    int sock = self->end.sockets[self->end.turn];
    for (ssize_t piped; size; from += piped, size -= piped) {
        if ((piped = vmsplice(self->pipe[1], &(struct iovec){from, size}, 1, 0)) < 0) break;
        for (ssize_t left = piped, moved; left; left -= Py_MAX(moved, 0)) {
            moved = splice(self->pipe[0], NULL, sock, NULL, left, 0);
            if (!moved || (moved < 0 && errno != EINTR)) return moved ? errno : -1;
        }
    }
    return move_all(&self->end, &(struct iovec){from, size}, 1, 1);
}

static PyObject *writer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *sockets, *cipher;
    int orders = -1;
    if (!PyArg_ParseTuple(args, "O!O|i", &PyTuple_Type, &sockets, &cipher, &orders)) return NULL;
    Writer *self = (Writer *)end_new(type, sockets, cipher);
    if (!self) return NULL;
    self->orders = orders;
    self->record_bytes = MAX_RECORD_BYTES;
    self->window_bytes = LLONG_MAX;
    self->rate = 1;
    if (self->end.cipher) start_lending(self);
    return (PyObject *)self;
}

static PyObject *writer_pace(Writer *self, PyObject *args) {
    long long record_bytes;
    if (!PyArg_ParseTuple(args, "LLd", &record_bytes, &self->window_bytes, &self->rate))
        return NULL;
    self->record_bytes = Py_MAX(1, Py_MIN(record_bytes, MAX_RECORD_BYTES));
    Py_RETURN_NONE;
}

static int backlog_of(int sock) {
    int bytes;
    return ioctl(sock, TIOCOUTQ, &bytes) ? 0 : bytes;
}

static void read_backlog(Writer *self, int had_work) {
    self->backlog = self->unread = 0;
    for (int each = 0; each < self->end.count; each++)
        self->backlog += backlog_of(self->end.sockets[each]);
    int was_busy = had_work || self->backlog >= MIN_WINDOW_BYTES;
    if (self->reading_count == MAX_READINGS)
        was_busy &= self->readings[--self->reading_count].was_busy;
    self->readings[self->reading_count++] =
        (Reading){self->written - self->backlog, was_busy, clock_now()};
}

static int has_orders(Writer *self, double within_s) {
    struct timespec limit = timespec_of(within_s);
    return ppoll(&(struct pollfd){self->orders, POLLIN}, 1, &limit, NULL) > 0;
}

/* Sleeps until the backlog is under `bytes`. False if orders or the deadline came first. */
static int drain(Writer *self, long long bytes, int has_work, double deadline) {
    if (self->backlog >= bytes && self->unread) read_backlog(self, 1);
    while (self->backlog >= bytes) {
        double excess = Py_MAX(self->backlog - self->window_bytes, self->window_bytes / 2);
        int ordered = has_orders(self, Py_MIN(excess / self->rate, POLL_S));
        read_backlog(self, has_work);
        if (ordered || clock_now() > deadline) return 0;
    }
    return 1;
}

static int send_record(Writer *self, char *body, size_t size) {
    End *end = &self->end;
    struct iovec parts[] = {{&end->prefix, sizeof(Prefix)}, {body, size}};
    int error = end->cipher && body != end->sealed
                    ? lend(self, memcpy(body - sizeof(Prefix), &end->prefix, sizeof(Prefix)),
                           sizeof(Prefix) + size)
                    : move_all(end, parts, 2, 1);
    end->turn = (end->turn + 1) % end->count;
    check_time_slice();
    size += sizeof(Prefix);
    self->written += size;
    self->backlog += size;
    self->unread += size;
    if (self->unread >= self->window_bytes / 2) read_backlog(self, 1);
    return error;
}

static int has_room(Writer *self, double deadline) {
    return !has_orders(self, 0) && drain(self, self->window_bytes, 1, deadline);
}

/* A run's records have about one size, so that the receiver can tell the last but one. */
static size_t next_size(size_t left, size_t most) {
    if (left <= most) return left;
    size_t even = left / ((left + most - 1) / most);
    return Py_MIN(even + -even % LINE_BYTES, most);
}

static PyObject *writer_write(Writer *self, PyObject *args) {
    End *end = &self->end;
    int kind, announces, steady = 0, yields = 0, waited = 0, goes_on = 1, error = 0;
    unsigned long long ticket;
    Py_buffer body;
    if (!PyArg_ParseTuple(args, "(ipKy*)|ppp", &kind, &announces, &ticket, &body, &steady, &yields,
                          &waited))
        return NULL;
    double deadline = clock_now() + TURN_S;
    if (waited) read_backlog(self, 0);
    if (yields) {
        Py_BEGIN_ALLOW_THREADS
        goes_on = has_room(self, deadline);
        Py_END_ALLOW_THREADS
    }
    Py_ssize_t left = body.len;
    while (goes_on) {
        Py_ssize_t size = next_size(left, self->record_bytes);
        char *from = (char *)body.buf + (body.len - left);
        left -= size;
        end->prefix = (Prefix){left && kind == LAST_ROWS ? ROWS : kind, announces && !left, steady,
                               0, htole32(size), htole64(ticket)};
        if (end->cipher) {
            char *sealed = place_for(self, size);
            if (!apply_cipher(end, from, size, sealed, size + TAG_BYTES)) break;
            from = sealed;
            size += TAG_BYTES;
        }
        Py_BEGIN_ALLOW_THREADS
        error = send_record(self, from, size);
        goes_on = !error && left && clock_now() < deadline && (!yields || has_room(self, deadline));
        Py_END_ALLOW_THREADS
    }
    Py_ssize_t written = body.len - left;
    PyBuffer_Release(&body);
    return PyErr_Occurred() || !succeeded(error) ? NULL : PyLong_FromSsize_t(written);
}

static PyObject *writer_rest(Writer *self, PyObject *args) {
    double deadline;
    if (!PyArg_ParseTuple(args, "d", &deadline)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    if (drain(self, MIN_WINDOW_BYTES, 0, deadline)) {
        has_orders(self, deadline - clock_now());
        read_backlog(self, 0);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *writer_has_orders(Writer *self, PyObject *unused) {
    return PyBool_FromLong(has_orders(self, 0));
}

static PyObject *writer_backlog(Writer *self, PyObject *unused) {
    return PyLong_FromLongLong(self->backlog);
}

static PyObject *writer_take_readings(Writer *self, PyObject *unused) {
    PyObject *list = PyList_New(self->reading_count);
    for (int index = 0; list && index < self->reading_count; index++) {
        Reading each = self->readings[index];
        PyObject *item = Py_BuildValue("Lid", each.acknowledged, each.was_busy, each.at);
        if (!item || PyList_SetItem(list, index, item)) Py_CLEAR(list);
    }
    self->reading_count = 0;
    return list;
}

static PyMethodDef writer_methods[] = {
    {"pace", (PyCFunction)writer_pace, METH_VARARGS},
    {"write", (PyCFunction)writer_write, METH_VARARGS},
    {"rest", (PyCFunction)writer_rest, METH_VARARGS},
    {"has_orders", (PyCFunction)writer_has_orders, METH_NOARGS},
    {"backlog", (PyCFunction)writer_backlog, METH_NOARGS},
    {"take_readings", (PyCFunction)writer_take_readings, METH_NOARGS},
    {NULL},
};

/* The receiving end. Nothing in a prefix is trusted: every size is checked against its room. */

typedef struct {
    End end;
    int has_prefix; /* The next record's prefix has been read, and its body not yet placed. */
    double gap_s, came_at;
    double gap_began_at; /* If the prefix that was read came late, or else 0. */
    long long records;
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
    int was_due = end->prefix.steady;
    check_time_slice();
    int error = move_all(end, &(struct iovec){&end->prefix, sizeof(Prefix)}, 1, 0);
    double now = clock_now();
    self->gap_began_at = was_due && now - self->came_at > self->gap_s ? self->came_at : 0;
    self->came_at = now;
    size_t size = le32toh(end->prefix.size);
    if (error) return error;
    if (size > MAX_RECORD_BYTES) return EMSGSIZE;
    if (!end->cipher) return 0;
    if (size > PACKET_BYTES) await_bytes(end->sockets[end->turn], size + TAG_BYTES);
    /* An encrypted body needs no destination yet, and so no turn at the interpreter. */
    error = move_all(end, &(struct iovec){end->sealed, size + TAG_BYTES}, 1, 0);
    if (!error && size >= LARGE_BYTES && ++end->large_records % RECEIPT_RECORDS == 0)
        send(end->sockets[0], "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    return error;
}

/* Takes the result of a call. In this and the next two, false means that an exception is set. */
static int called(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

static int next_prefix(Reader *self, PyObject *waited) {
    if (self->has_prefix) return 1;
    int error;
    Py_BEGIN_ALLOW_THREADS
    error = receive_prefix(self);
    Py_END_ALLOW_THREADS
    if (!(self->has_prefix = succeeded(error))) return 0;
    return !self->gap_began_at ||
           called(PyObject_CallFunction(waited, "dd", self->gap_began_at, self->came_at));
}

static int take_body(Reader *self, char *into, size_t room) {
    End *end = &self->end;
    size_t size = le32toh(end->prefix.size);
    int error = 0;
    if (size > room) return succeeded(EMSGSIZE);
    if (end->cipher) {
        if (!apply_cipher(end, end->sealed, size + TAG_BYTES, into, size)) return 0;
    } else {
        Py_BEGIN_ALLOW_THREADS
        error = move_all(end, &(struct iovec){into, size}, 1, 0);
        Py_END_ALLOW_THREADS
    }
    end->turn = (end->turn + 1) % end->count;
    self->has_prefix = 0;
    self->records++;
    return succeeded(error);
}

static PyObject *reader_read(Reader *self, PyObject *args) {
    PyObject *destination, *nearly_whole, *waited;
    if (!PyArg_UnpackTuple(args, "read", 3, 3, &destination, &nearly_whole, &waited)) return NULL;
    if (!next_prefix(self, waited)) return NULL;
    Prefix *next = &self->end.prefix, last = *next;
    unsigned long long ticket = le64toh(last.ticket);
    PyObject *view =
        PyObject_CallFunction(destination, "iKI", last.kind, ticket, le32toh(last.size));
    Py_buffer into;
    if (!view || PyObject_GetBuffer(view, &into, PyBUF_WRITABLE)) {
        Py_XDECREF(view);
        return NULL;
    }
    size_t room = into.len;
    while (take_body(self, (char *)into.buf + (into.len - room), room)) {
        last = *next;
        size_t size = le32toh(last.size);
        room -= size;
        if (last.kind != ROWS || last.announces || !room) break;
        if (room < size * 3 / 2 && !called(PyObject_CallFunction(nearly_whole, "K", ticket))) break;
        if (!next_prefix(self, waited)) break;
        if (next->ticket != last.ticket || (next->kind != ROWS && next->kind != LAST_ROWS)) break;
    }
    Py_ssize_t filled = into.len - room;
    PyBuffer_Release(&into);
    PyObject *body = PyErr_Occurred() ? NULL : PySequence_GetSlice(view, 0, filled);
    Py_DECREF(view);
    if (!body) return NULL;
    return Py_BuildValue("iNKN", last.kind, PyBool_FromLong(last.announces), ticket, body);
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
        add_type(module, "_pump.Writer", sizeof(Writer), writer_new, writer_dealloc,
                 writer_methods) ||
        add_type(module, "_pump.Reader", sizeof(Reader), reader_new, end_dealloc, reader_methods))
        Py_CLEAR(module);
    return module;
}
