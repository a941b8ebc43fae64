/* Passes a record through libaegis, with no need of the interpreter. cipher.py has the rules.
 *
 * Another core wrote the rows last, and another will read the result. Waiting for that memory takes
 * three times as long as the cipher, so the cipher runs a piece at a time while later ones arrive.
 */

#ifdef __x86_64__
#include <emmintrin.h>
#endif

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
    unsigned long calls[3];
    if (!PyArg_Parse(object, "(y#n(kkk))", &key, &key_bytes, &state_bytes, calls, calls + 1, calls + 2))
        return 0;
    if (key_bytes != KEY_BYTES || state_bytes > STATE_BYTES)
        return PyErr_Format(PyExc_ValueError, "the cipher's key or state has the wrong size") != NULL;
    *cipher = (Cipher){(void *)calls[0], (void *)calls[1], (void *)calls[2]};
    memcpy(cipher->key, key, KEY_BYTES);
    return 1;
}

static void begin_record(Cipher *cipher, char *state, const void *prefix, size_t size) {
    uint64_t nonce[KEY_BYTES / 8] = {htole64(cipher->records++)};
    cipher->begin(state, prefix, size, nonce, cipher->key);
}

static void fetch_ahead(const char *piece) {
    for (uintptr_t line = 0; line < PIECE_BYTES; line += LINE_BYTES)
        __builtin_prefetch((void *)((uintptr_t)piece + AHEAD_BYTES + line), 0, 2);
}

/* Writes whole lines without reading them first, and so up to 15 bytes more than `size`. */
static void store_past_cache(char *into, const char *from, size_t size) {
#ifdef __x86_64__
    for (size_t at = 0; at < size; at += 16)
        _mm_stream_si128((void *)(into + at), _mm_load_si128((void *)(from + at)));
#else
    memcpy(into, from, size);
#endif
}

/* `into` begins a line, and gets the tag too. `is_lent` says that this core will not read it. */
static int encrypt_record(Cipher *cipher, const void *prefix, size_t prefix_bytes, char *into,
                          const char *from, size_t size, int is_lent) {
    _Alignas(LINE_BYTES) char state[STATE_BYTES], piece[PIECE_BYTES] = {0};
    int failed = 0;
    begin_record(cipher, state, prefix, prefix_bytes);
    for (size_t at = 0; at < size; at += PIECE_BYTES) {
        size_t bytes = Py_MIN(size - at, PIECE_BYTES);
        fetch_ahead(from + at);
        failed |= cipher->update(state, is_lent ? piece : into + at, from + at, bytes);
        if (is_lent) store_past_cache(into + at, piece, bytes);
    }
    __sync_synchronize();
    return failed | cipher->finish(state, into + size, TAG_BYTES);
}

/* The tag follows `from`. Unless this returns 0, nobody may use what it wrote. */
static int decrypt_record(Cipher *cipher, const void *prefix, size_t prefix_bytes, char *into,
                          char *from, size_t size) {
    _Alignas(LINE_BYTES) char state[STATE_BYTES];
    int failed = 0;
    begin_record(cipher, state, prefix, prefix_bytes);
    for (size_t at = 0; at < size; at += PIECE_BYTES) {
        fetch_ahead(into + at);
        failed |= cipher->update(state, into + at, from + at, Py_MIN(size - at, PIECE_BYTES));
    }
    return failed | cipher->finish(state, from + size, TAG_BYTES);
}
