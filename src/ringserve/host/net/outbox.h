/* The batches that a link holds, and which record is next. records.py has the rules and limits.
 *
 * There is no I/O and no clock here, so the simulator runs this too. An agent's event loop and its
 * link's thread share an outbox under its lock. Only the loop touches Python's objects.
 */

#define MAX_RECORD_BYTES (256 << 10)
#define MAX_READINGS 64
/* The unit of a prefix's `due`. */
#define DUE_S 50e-6

enum { HEADER, ROWS, LAST_ROWS, ABORT, PADDING };

/* Each record begins with this. It is authenticated, and not encrypted. */
typedef struct {
    uint8_t kind;
    uint8_t due;    /* If not 0, this announces its batch, which will be whole so much later. */
    uint8_t steady; /* The next record follows within gaps.STEADY_S. */
    uint8_t unused;
    uint32_t size; /* Of the body, without the tag. Both numbers are little-endian. */
    uint64_t ticket;
} Prefix;

typedef struct Batch {
    struct Batch *next;
    Py_buffer header, frame;
    unsigned long long ticket, hop;
    uint32_t flag;
    int is_decode, has_begun;
    Py_ssize_t sent, announce_at;
    double began_at;
} Batch;

typedef struct {
    long long acknowledged;
    int was_busy;
    double at;
} Reading;

typedef struct {
    long long record_bytes, window_bytes, padding_bytes;
    double rate, steady_until;
} Pace;

typedef struct {
    PyObject_HEAD
    pthread_mutex_t lock;
    _Atomic uint32_t bell; /* It changes with every order. */
    _Atomic int is_closed;
    Py_buffer flags;
    double clear_s, patience_s;
    long long min_run_bytes;
    Pace pace;
    Batch *lanes[2]; /* By `is_decode`, and in order. */
    Batch *finished;
    Reading readings[MAX_READINGS];
    int reading_count;
} Outbox;

typedef struct {
    Batch *batch;
    Prefix prefix;
    const char *body;
    Py_ssize_t size;
    int yields;    /* It waits for the link's window. */
    uint32_t flag; /* If not 0, nothing leaves: the wire is kept free until this flag is set. */
} Turn;

static void append(Batch **list, Batch *batch) {
    while (*list) list = &(*list)->next;
    batch->next = NULL;
    *list = batch;
}

static double due_at(Outbox *self, uint32_t flag) {
    return ((Shared *)self->flags.buf)->due[flag % WORDS];
}

/* A run's records have about one size, so that the receiver can tell the last but one. */
static Py_ssize_t next_size(Py_ssize_t left, Py_ssize_t most) {
    if (left <= most) return left;
    size_t even = left / ((left + most - 1) / most);
    return Py_MIN((Py_ssize_t)(even + -even % LINE_BYTES), most);
}

static Turn record_of(Outbox *self, Batch *batch, Py_ssize_t most, double now) {
    Prefix prefix = {HEADER, .ticket = htole64(batch->ticket)};
    Turn turn = {batch, prefix, batch->header.buf, batch->header.len};
    Py_ssize_t sent = batch->sent, whole = batch->frame.len;
    if (batch->has_begun) {
        turn.body = (char *)batch->frame.buf + sent;
        Py_ssize_t end = sent < batch->announce_at ? batch->announce_at : whole;
        turn.size = next_size(end - sent, most);
        turn.prefix.kind = (sent += turn.size) < whole ? ROWS : LAST_ROWS;
        turn.yields = !batch->is_decode;
    }
    if (sent == batch->announce_at && sent < whole) {
        double due_s = (whole - sent) / self->pace.rate;
        if (!batch->has_begun && batch->flag) due_s += Py_MAX(due_at(self, batch->flag) - now, 0);
        turn.prefix.due = Py_MIN(due_s / DUE_S + 1, UINT8_MAX);
    }
    return turn;
}

static Turn turn_in(Outbox *self, Batch *lane, Py_ssize_t most, double now) {
    Turn waiting = {0};
    for (Batch *each = lane; each; each = each->next) {
        Batch *first = lane;
        while (first->hop != each->hop) first = first->next;
        if (first != each) continue;
        int outcome = each->has_begun && each->flag ? outcome_of(self->flags.buf, each->flag) : SET;
        if (outcome == SET) return record_of(self, each, most, now);
        if (outcome == VOID) return (Turn){each, {ABORT, .ticket = htole64(each->ticket)}, ""};
        if (!waiting.flag && now < each->began_at + self->patience_s) waiting.flag = each->flag;
    }
    return waiting;
}

/* `backlog` bytes have yet to cross the link. */
static Turn next_turn(Outbox *self, long long backlog, double now) {
    double most = self->pace.record_bytes;
    Turn decode = turn_in(self, self->lanes[1], most, now);
    if (decode.batch) return decode;
    if (decode.flag) {
        double room = self->pace.rate * (due_at(self, decode.flag) - self->clear_s - now) - backlog;
        if (!(room >= self->min_run_bytes)) return decode;
        most = Py_MIN(most, room);
    }
    Turn prefill = turn_in(self, self->lanes[0], most, now);
    return prefill.batch || !decode.flag ? prefill : decode;
}

/* The turn's record has left. Returns whether the link has finished with its batch. */
static int wrote(Outbox *self, Turn turn, double now) {
    Batch *batch = turn.batch, **place = &self->lanes[batch->is_decode];
    if (batch->has_begun) {
        batch->sent += turn.size;
        batch->flag = 0; /* A much later flag may take its word. */
    }
    batch->has_begun = 1;
    batch->began_at = now;
    if (turn.prefix.kind != LAST_ROWS && turn.prefix.kind != ABORT) return 0;
    while (*place != batch) place = &(*place)->next;
    *place = batch->next;
    append(&self->finished, batch);
    return 1;
}

/* Python's side */

static void free_batches(Batch *batch) {
    for (Batch *next; batch; batch = next) {
        next = batch->next;
        RELEASE(&batch->header, &batch->frame);
        PyMem_Free(batch);
    }
}

static void outbox_dealloc(Outbox *self) {
    free_batches(self->lanes[0]);
    free_batches(self->lanes[1]);
    free_batches(self->finished);
    PyBuffer_Release(&self->flags);
    free_object(self);
}

static PyObject *outbox_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Outbox *self = (Outbox *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    pthread_mutex_init(&self->lock, NULL);
    self->pace = (Pace){MAX_RECORD_BYTES, LLONG_MAX, 0, 1};
    if (!PyArg_ParseTuple(args, "z*ddL", &self->flags, &self->clear_s, &self->patience_s,
                          &self->min_run_bytes))
        Py_CLEAR(self);
    else
        self->min_run_bytes = Py_MAX(self->min_run_bytes, 1);
    return (PyObject *)self;
}

static PyObject *ring_bell(Outbox *self) {
    self->bell++;
    wake_sleepers(&self->bell);
    Py_RETURN_NONE;
}

static PyObject *outbox_add(Outbox *self, PyObject *args) {
    Batch *batch = PyMem_Calloc(1, sizeof(Batch));
    double steady_until = 0;
    if (!batch) return PyErr_NoMemory();
    if (PyArg_ParseTuple(args, "Ky*y*KpIn|d", &batch->ticket, &batch->header, &batch->frame,
                         &batch->hop, &batch->is_decode, &batch->flag, &batch->announce_at,
                         &steady_until) &&
        (batch->header.len > MAX_RECORD_BYTES || batch->announce_at > batch->frame.len ||
         (batch->flag && self->flags.len != sizeof(Shared))))
        PyErr_SetString(PyExc_ValueError, "a header, announcement or flag is out of range");
    if (PyErr_Occurred()) {
        free_batches(batch);
        return NULL;
    }
    pthread_mutex_lock(&self->lock);
    append(&self->lanes[batch->is_decode], batch);
    self->pace.steady_until = Py_MAX(self->pace.steady_until, steady_until);
    pthread_mutex_unlock(&self->lock);
    return ring_bell(self);
}

static PyObject *outbox_pace(Outbox *self, PyObject *args) {
    Pace pace = {0};
    if (!PyArg_ParseTuple(args, "LLd|L", &pace.record_bytes, &pace.window_bytes, &pace.rate,
                          &pace.padding_bytes))
        return NULL;
    if (pace.record_bytes < 1 || pace.record_bytes > MAX_RECORD_BYTES || !(pace.rate > 0))
        return PyErr_Format(PyExc_ValueError, "the record's size or the rate is out of range");
    pthread_mutex_lock(&self->lock);
    pace.steady_until = self->pace.steady_until;
    self->pace = pace;
    pthread_mutex_unlock(&self->lock);
    return pace.padding_bytes ? ring_bell(self) : Py_NewRef(Py_None);
}

static PyObject *outbox_close(Outbox *self, PyObject *unused) {
    self->is_closed = 1;
    return ring_bell(self);
}

static void add_item(PyObject **list, PyObject *item) {
    if (*list && (!item || PyList_Append(*list, item))) Py_CLEAR(*list);
    Py_XDECREF(item);
}

static PyObject *outbox_take_news(Outbox *self, PyObject *unused) {
    Reading readings[MAX_READINGS];
    pthread_mutex_lock(&self->lock);
    Batch *finished = self->finished;
    int count = self->reading_count;
    memcpy(readings, self->readings, count * sizeof(Reading));
    self->finished = NULL;
    self->reading_count = 0;
    pthread_mutex_unlock(&self->lock);
    PyObject *tickets = PyList_New(0), *list = PyList_New(0);
    for (Batch *each = finished; each; each = each->next)
        add_item(&tickets, PyLong_FromUnsignedLongLong(each->ticket));
    for (Reading *each = readings; each < readings + count; each++)
        add_item(&list, Py_BuildValue("Lid", each->acknowledged, each->was_busy, each->at));
    free_batches(finished);
    return Py_BuildValue("NN", tickets, list);
}

static PyObject *outbox_take_record(Outbox *self, PyObject *args) {
    long long backlog;
    double now;
    if (!PyArg_ParseTuple(args, "Ld", &backlog, &now)) return NULL;
    Turn turn = next_turn(self, backlog, now);
    if (!turn.batch)
        return self->lanes[0] || self->lanes[1] ? PyLong_FromLong(turn.flag) : Py_NewRef(Py_None);
    if (turn.yields && backlog >= self->pace.window_bytes) return PyLong_FromLong(0);
    wrote(self, turn, now);
    return Py_BuildValue("idKy#", turn.prefix.kind, turn.prefix.due * DUE_S, turn.batch->ticket,
                         turn.body, turn.size);
}

static PyMethodDef outbox_methods[] = {
    {"add", (PyCFunction)outbox_add, METH_VARARGS},
    {"pace", (PyCFunction)outbox_pace, METH_VARARGS},
    {"close", (PyCFunction)outbox_close, METH_NOARGS},
    {"take_news", (PyCFunction)outbox_take_news, METH_NOARGS},
    {"take_record", (PyCFunction)outbox_take_record, METH_VARARGS},
    {NULL},
};
