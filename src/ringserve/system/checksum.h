/* The checksum that kernels take of memory in the same pass that computes with it.
 *
 * A library's hash needs a pass of its own, which costs as much as a decode step does. This one is
 * the sum of a term for each 32-bit word, so a kernel can add the terms in any order, at any vector
 * width. A term mixes the word with a key for its place, by two xor-shifts and a multiplication.
 * Each of those can be undone, so a change within one word always changes the sum. Other damage
 * passes once in 10^8 times or less, on average. It is no defence against an attacker.
 */

#pragma once
#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))

/* The keys of successive words are odd, and this far apart. */
#define FIRST_KEY 0x9e3779b1u
#define KEY_STEP (2 * FIRST_KEY)

INLINE uint32_t key_of(size_t place) { return (uint32_t)place * KEY_STEP + FIRST_KEY; }

/* A multiplication does not spread a change to the top bit, and some flips of a word leave only
 * that. So there are two, with a shift between them. The type may be a vector of words. */
#define RETURN_TERM(Type, word, key)                                                               \
    Type product = (word ^ word >> 17 ^ key) * key;                                                \
    product = (product ^ product >> 16) * key;                                                     \
    return product ^ product >> 16

INLINE uint32_t term(uint32_t word, uint32_t key) { RETURN_TERM(uint32_t, word, key); }

/* The sum of `size` bytes whose first word has this place. Zeros fill up the last word. */
INLINE uint32_t checksum(const void *memory, size_t size, size_t place) {
    uint32_t sum = 0, key = key_of(place), last = 0;
    for (size_t at = 0; at < size / 4; at++, key += KEY_STEP) {
        uint32_t word;
        memcpy(&word, (const char *)memory + 4 * at, 4);
        sum += term(word, key);
    }
    if (size % 4) {
        memcpy(&last, (const char *)memory + size / 4 * 4, size % 4);
        sum += term(last, key);
    }
    return sum;
}
