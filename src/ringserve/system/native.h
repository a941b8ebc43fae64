/* What the C modules of a stage share. */

#pragma once
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stddef.h>
#include <stdint.h>

#define BLOCK_ROWS 16
#define CHOICE_SHIFT 24

/* `rows.ENTRY`. Other processes can write a table, so an index from one is read only once, and
 * checked where it is used. */
typedef struct __attribute__((packed)) {
    uint64_t request[2], session, tenant;
    double began;
    uint64_t placement, seed;
    float temperature, top_p;
    volatile uint32_t seat, position, token, slot, previous;
    uint32_t flags;
    char stamp[32];
    uint32_t table_sum, row_sum;
} Entry;

/* Words of a buffer, which need not be aligned. */
typedef uint32_t Word32 __attribute__((aligned(1)));
typedef uint64_t Word64 __attribute__((aligned(1)));

#define METHOD(name) {#name, name, METH_VARARGS}

/* How many whole items of this type a buffer holds. */
#define COUNT(buffer, Type) ((size_t)(buffer).len / sizeof(Type))

/* Release these buffers, given by their addresses. */
#define RELEASE(...)                                                                               \
    for (Py_buffer **held = (Py_buffer *[]){__VA_ARGS__, NULL}; *held; held++)                     \
    PyBuffer_Release(*held)

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx512f", "avx2", "sse4.1", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif
