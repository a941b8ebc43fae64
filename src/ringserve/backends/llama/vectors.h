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

#ifdef FUSED
#include <immintrin.h>
#endif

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

/* Round to the nearest BF16 number, and to the even one in a tie. Below 2^-56, give zero. */
INLINE Half narrow(float value) {
    uint32_t bits = to_bits(value), size = bits & 0x7fffffff;
    uint32_t rounded = size > 0x7f800000 ? 0x7fc00000 : bits + 0x7fff + (bits >> 16 & 1);
    return (size < to_bits(0x1p-56f) ? 0 : rounded) >> 16;
}

/* Make operands of `count` numbers, a multiple of 16. They may take the numbers' own place. */
INLINE void to_operands(void *operands, const float *numbers, int64_t count, int pairs) {
    if (!pairs && operands != numbers)
        memcpy(operands, numbers, count * sizeof *numbers);
    for (int64_t at = 0; pairs && at < count; at += 16) {
        uint16_t halves[16];
        _Pragma("omp simd simdlen(16)") for (int lane = 0; lane < 16; lane++)
            halves[lane] = narrow(numbers[at + lane]);
        memcpy((Half *)operands + at, halves, sizeof halves);
    }
}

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

INLINE Floats add_product(Floats sums, uint32_t operand, Words right, int pairs) {
    Words left = (Words){0} + operand;
    if (!pairs)
        return fused((Floats)left, (Floats)right, sums);
#ifdef __AVX512BF16__
    __asm__("vdpbf16ps %2, %1, %0" : "+v"(sums) : "v"(right), "v"(left));
    return sums;
#else
    sums = fused(high_halves(left), high_halves(right), sums);
    return fused(low_halves(left), low_halves(right), sums);
#endif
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
