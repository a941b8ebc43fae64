/* Passes a record through libaegis, with no need of the interpreter. cipher.py has the rules.
 *
 * Another core had the rows' memory last. Waiting for it takes longer than the cipher does, so the
 * cipher runs a piece at a time while later pieces arrive.
 */

#define LINE_BYTES 64
#define KEY_BYTES 32
#define TAG_BYTES 16
#define STATE_BYTES 1024
#define PIECE_BYTES 1024
#define AHEAD_BYTES 8192

/* One direction of a link, at one end. It is all zeros on a Unix socket. */
typedef struct {
    void (*begin)(void *state, const void *prefix, size_t, const void *nonce, const void *key);
    int (*update)(void *state, char *into, const char *from, size_t);
    int (*finish)(void *state, char *tag, size_t);
    char key[KEY_BYTES];
    uint64_t records;
} Cipher;

/* A converter for PyArg_ParseTuple, from `cipher.Cipher` or None. */
static int to_cipher(PyObject *object, Cipher *cipher) {
    if (object == Py_None) return 1;
    const char *key;
    Py_ssize_t key_bytes, state_bytes;
    unsigned long at[3];
    if (!PyArg_Parse(object, "(y#n(kkk))", &key, &key_bytes, &state_bytes, at, at + 1, at + 2))
        return 0;
    if (key_bytes != KEY_BYTES || state_bytes > STATE_BYTES)
        return !!PyErr_Format(PyExc_ValueError, "the cipher's key or state has the wrong size");
    *cipher = (Cipher){(void *)at[0], (void *)at[1], (void *)at[2]};
    memcpy(cipher->key, key, KEY_BYTES);
    return 1;
}

/* `rows` is `into` or `from`. Encrypting writes the tag, and decrypting checks it. Unless this
 * returns 0, nobody may use what it wrote. */
static int apply_cipher(Cipher *cipher, struct iovec prefix, char *into, const char *from,
                        size_t size, const char *rows, char *tag) {
    _Alignas(LINE_BYTES) char state[STATE_BYTES];
    uint64_t nonce[KEY_BYTES / 8] = {htole64(cipher->records++)};
    int failed = 0;
    cipher->begin(state, prefix.iov_base, prefix.iov_len, nonce, cipher->key);
    for (size_t at = 0; at < size; at += PIECE_BYTES) {
        for (size_t line = at; line < at + PIECE_BYTES; line += LINE_BYTES)
            __builtin_prefetch((void *)((uintptr_t)rows + AHEAD_BYTES + line), 0, 2);
        failed |= cipher->update(state, into + at, from + at, Py_MIN(size - at, PIECE_BYTES));
    }
    return failed | cipher->finish(state, tag, TAG_BYTES);
}
