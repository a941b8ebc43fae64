/* Vectors of this build's width, and the step from which all sums of products are made.
 *
 * An operand is a 32-bit word. In float32 it is one number, and the step is one fused multiply-add.
 * In BF16 it is a pair of numbers, and the step is two of those, the high halves first. The
 * instruction VDPBF16PS computes the same, except that it takes subnormal numbers for zero. They
 * never arise here: `narrow` leaves no number between 0 and 2^-56, so each operand is a multiple of
 * 2^-63, and each product and each sum is a multiple of 2^-126. So all builds give the same bits.
 */

#if defined(__AVX512F__)
#define WIDTH 16
#define FUSED _mm512_fmadd_ps
#elif defined(__AVX2__)
#define WIDTH 8
#define FUSED _mm256_fmadd_ps
#else
#define WIDTH 4
#endif

/* Whether the left operands of BF16 products lie in pairs. Without the instruction they are rounded
 * alike but stay in float32, which saves widening them for each use. */
#ifdef __AVX512BF16__
#define PACKS 1
#else
#define PACKS 0
#endif

#ifdef FUSED
#include <immintrin.h>
#endif

#define TILE_VECTORS (WIDTH == 16 ? 4 : 2) /* The most right operands of one step. */
#define APART static __attribute__((noinline))
#define UNROLLED _Pragma("GCC unroll 16") for

typedef float Floats __attribute__((vector_size(4 * WIDTH), aligned(4), may_alias));
typedef uint32_t Words __attribute__((vector_size(4 * WIDTH), aligned(4), may_alias));
typedef int32_t Signed __attribute__((vector_size(4 * WIDTH)));
typedef uint16_t __attribute__((may_alias)) Half;
typedef uint32_t __attribute__((may_alias)) Operand;

typedef union {
    uint32_t bits;
    float value;
} Word;

INLINE float from_bits(uint32_t bits) { return (Word){.bits = bits}.value; }

INLINE uint32_t to_bits(float value) { return (Word){.value = value}.bits; }

/* Round to the nearest BF16 number, and to the even one in a tie. Below 2^-56, give zero.
 * The result is the bits of a float32. */
INLINE uint32_t narrow(float value) {
    uint32_t bits = to_bits(value), size = bits & 0x7fffffff;
    uint32_t rounded = size > 0x7f800000 ? 0x7fc00000 : bits + 0x7fff + (bits >> 16 & 1);
    return size < to_bits(0x1p-56f) ? 0 : rounded & 0xffff0000;
}

/* Round `count` numbers, a multiple of 16, into pairs. Those may take the numbers' own place. */
INLINE void to_pairs(void *pairs, const float *numbers, int64_t count) {
    for (int64_t at = 0; at < count; at += 16) {
        uint16_t halves[16];
        _Pragma("omp simd simdlen(16)") for (int lane = 0; lane < 16; lane++)
            halves[lane] = narrow(numbers[at + lane]) >> 16;
        memcpy((Half *)pairs + at, halves, sizeof halves);
    }
}

/* Likewise, make left operands in either precision. */
INLINE void to_operands(void *operands, const float *numbers, int64_t count, int pairs) {
    if (pairs && PACKS)
        to_pairs(operands, numbers, count);
    else if (pairs || operands != numbers)
        _Pragma("omp simd") for (int64_t at = 0; at < count; at++)
            ((Operand *)operands)[at] = pairs ? narrow(numbers[at]) : to_bits(numbers[at]);
}

/* How many words of a left operand one step takes. */
INLINE int step_words(int pairs) { return pairs && !PACKS ? 2 : 1; }

INLINE Floats fused(Floats left, Floats right, Floats sums) {
#ifdef FUSED
    return FUSED(left, right, sums);
#else
    UNROLLED (int lane = 0; lane < WIDTH; lane++)
        sums[lane] = fmaf(left[lane], right[lane], sums[lane]);
    return sums;
#endif
}

INLINE Floats low_halves(Words words) { return (Floats)(words << 16); }

INLINE Floats high_halves(Words words) { return (Floats)(words & 0xffff0000); }

/* One step of a tile of sums: each of `rows` left operands, `stride` apart, by each right one. */
INLINE void add_products(Floats sums[][TILE_VECTORS], const Operand *left, int64_t stride, int rows,
                         const Words *right, int vectors, int pairs) {
    UNROLLED (int half = step_words(pairs) - 1; half >= 0; half--)
        UNROLLED (int row = 0; row < rows; row++)
            UNROLLED (int vector = 0; vector < vectors; vector++) {
                Floats own = (Floats)((Words){0} + left[row * stride + half]);
                Floats other = (Floats)right[vector], *sum = &sums[row][vector];
                if (step_words(pairs) == 2)
                    other = half ? high_halves(right[vector]) : low_halves(right[vector]);
#if PACKS
                if (pairs)
                    __asm__("vdpbf16ps %2, %1, %0" : "+v"(*sum) : "v"(other), "v"(own));
                else
#endif
                    *sum = fused(own, other, *sum);
            }
}

INLINE Words lane_numbers(void) {
    Words lanes;
    UNROLLED (int lane = 0; lane < WIDTH; lane++)
        lanes[lane] = lane;
    return lanes;
}

/* The checksum's keys for a vector whose first word has this place. */
INLINE Words keys_from(uint32_t place) { return lane_numbers() * KEY_STEP + key_of(place); }

INLINE Words terms_of(Words word, Words key) { RETURN_TERM(Words, word, key); }

INLINE uint32_t total_of_terms(Words terms) {
    uint32_t sum = 0;
    UNROLLED (int lane = 0; lane < WIDTH; lane++)
        sum += terms[lane];
    return sum;
}
