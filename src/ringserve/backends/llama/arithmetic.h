/* The arithmetic of a Llama layer, in float32.
 *
 * Every result is a chain of IEEE operations in an order that the source fixes: a sum runs over
 * its inputs from first to last, and vectors only ever hold different sums side by side. Tiles,
 * threads and vector widths choose which sums are computed together, never how one is. So the bits
 * are the same in any batch and on any processor. This needs -ffp-contract=off and no -ffast-math,
 * and is why exp is written out instead of taken from the C library.
 */

#include <math.h>
#include <stdint.h>
#include <string.h>

#define VERSION 1 /* Raise it with any change to a result's bits. */
#define LANES 16  /* Also the rows of a cache block. */
#define PANEL 32
#define TILE_ROWS 8
#define TILE_HEADS 4
#define TILE_VECTORS 4

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 8") for
#define LANES_BELOW(width) _Pragma("omp simd") for (int lane = 0; lane < width; lane++)
#define EACH_LANE LANES_BELOW(LANES)
#define MIN(a, b) ((a) < (b) ? (a) : (b))

enum { NORM, PRODUCT, ADD_PRODUCT, GATED_PRODUCT, STORE, ATTEND };

typedef struct {
    const uint32_t *positions, *slots, *parents;
    const float *rotary;
    int64_t heads, key_heads, head_size;
    double epsilon;
} Model;

typedef struct {
    int64_t operation;
    float *source, *target;
    void *weights; /* The layer's cache, for STORE and ATTEND. */
    const float *bias; /* For STORE, the weights that norm each query and each key, if any. */
    int64_t inputs, outputs, weight_bytes;
} Step;

typedef union {
    uint32_t bits;
    float value;
} Word;

INLINE float from_bits(uint32_t bits) { return (Word){.bits = bits}.value; }

INLINE float exponential(float x) {
    x = x < -80 ? -80 : x > 80 ? 80 : x;
    const float rounder = 12582912; /* Adding 1.5 * 2^23 leaves an integer in the lowest bits. */
    Word shifted = {.value = fmaf(x, 1.44269504f, rounder)};
    float twos = shifted.value - rounder;
    float rest = fmaf(twos, 2.12194440e-4f, fmaf(twos, -0.693359375f, x));
    float series = fmaf(fmaf(fmaf(1.f / 5040, rest, 1.f / 720), rest, 1.f / 120), rest, 1.f / 24);
    series = fmaf(fmaf(fmaf(fmaf(series, rest, 1.f / 6), rest, .5f), rest, 1), rest, 1);
    return series * from_bits((shifted.bits + 127) << 23);
}

INLINE float total(const float *lanes) {
    float sum = 0;
    for (int lane = 0; lane < LANES; lane++)
        sum += lanes[lane];
    return sum;
}

INLINE void rms_norm(const Model *model, const float *x, float *target, const float *weights,
                     int64_t size) {
    float squares[LANES] = {0};
    for (int64_t at = 0; at < size; at += LANES)
        EACH_LANE squares[lane] = fmaf(x[at + lane], x[at + lane], squares[lane]);
    float scale = 1 / sqrtf(total(squares) / size + (float)model->epsilon);
    for (int64_t at = 0; at < size; at++)
        target[at] = x[at] * scale * weights[at];
}

INLINE void norm(const Model *model, const Step *step, int64_t row) {
    int64_t start = row * step->inputs;
    rms_norm(model, step->source + start, step->target + start, step->weights, step->inputs);
}

/* Compute `width` lanes of each half of a panel. The last three arguments are constants wherever
 * this is inlined, so the sums are registers. */
INLINE void product_lanes(float sums[][PANEL], const float *x, const char *weights, int64_t inputs,
                          int start, int width, int rows, int weight_bytes) {
    float low[TILE_ROWS][LANES] = {0}, high[TILE_ROWS][LANES] = {0};
    for (int64_t input = 0; input < inputs; input++, weights += PANEL * weight_bytes) {
        const uint32_t *words = (const uint32_t *)weights + start;
        __builtin_prefetch(weights + 2048);
        LANES_BELOW(width) {
            float first_half = from_bits(weight_bytes == 2 ? words[lane] << 16 : words[lane]);
            float second_half =
                from_bits(weight_bytes == 2 ? words[lane] & 0xffff0000 : words[LANES + lane]);
            UNROLLED (int row = 0; row < rows; row++) {
                low[row][lane] = fmaf(x[row * inputs + input], first_half, low[row][lane]);
                high[row][lane] = fmaf(x[row * inputs + input], second_half, high[row][lane]);
            }
        }
    }
    UNROLLED (int row = 0; row < rows; row++)
        LANES_BELOW(width) {
            sums[row][start + lane] = low[row][lane];
            sums[row][LANES + start + lane] = high[row][lane];
        }
}

INLINE void product_tile(const Step *step, int64_t panel, int64_t first, int rows, int width) {
    int64_t inputs = step->inputs;
    const float *x = step->source + first * inputs;
    const char *weights = (char *)step->weights + panel * inputs * PANEL * step->weight_bytes;
    float sums[TILE_ROWS][PANEL];
    for (int start = 0; start < LANES; start += width)
        if (step->weight_bytes == 2)
            product_lanes(sums, x, weights, inputs, start, width, rows, 2);
        else
            product_lanes(sums, x, weights, inputs, start, width, rows, 4);
    for (int row = 0; row < rows; row++) {
        float *target = step->target + (first + row) * step->outputs, *sum = sums[row];
        if (step->operation == GATED_PRODUCT) {
            target += panel * LANES;
            EACH_LANE target[lane] = sum[lane] / (1 + exponential(-sum[lane])) * sum[LANES + lane];
            continue;
        }
        const float *base = step->operation == ADD_PRODUCT ? target : step->bias;
        for (int at = 0; base && at < PANEL; at++)
            sum[at] += base[panel * PANEL + at];
        memcpy(target + panel * PANEL, sum, sizeof *sums);
    }
}

/* A head's keys in a block lie by (dimension, row) and its values by (row, dimension), so that
 * both of attention's products have their separate sums side by side. */
INLINE float *cached(const Model *model, const Step *step, int64_t block, int value, int64_t head) {
    int64_t index = (2 * block + value) * model->key_heads + head;
    return (float *)step->weights + index * LANES * model->head_size;
}

INLINE void store(const Model *model, const Step *step, int64_t row) {
    int64_t size = model->head_size, half = size / 2;
    int64_t block = model->slots[row] / LANES, offset = model->slots[row] % LANES;
    const float *cosines = model->rotary + model->positions[row] * size, *sines = cosines + half;
    float *x = step->source + row * step->inputs;
    for (int64_t head = 0; step->bias && head < model->heads + model->key_heads; head++)
        rms_norm(model, x + head * size, x + head * size,
                 step->bias + (head < model->heads ? 0 : size), size);
    for (int64_t head = 0; head < model->heads + model->key_heads; head++)
        for (int64_t at = 0; at < half; at++) {
            float *pair = x + head * size + at, low = pair[0], high = pair[half];
            pair[0] = low * cosines[at] - high * sines[at];
            pair[half] = high * cosines[at] + low * sines[at];
        }
    for (int64_t head = 0; head < model->key_heads; head++) {
        const float *key = x + (model->heads + head) * size;
        float *keys = cached(model, step, block, 0, head);
        for (int64_t at = 0; at < size; at++)
            keys[at * LANES + offset] = key[at];
        memcpy(cached(model, step, block, 1, head) + offset * size, key + model->key_heads * size,
               size * sizeof *key);
    }
}

/* sums[head][vector] += left[head][k] * right[vector][k], for each k in turn.
 * Blocks are scattered, so the processor cannot guess the next ones: `ahead` names them. */
INLINE void attention_tile(float sums[TILE_HEADS][TILE_VECTORS][LANES], int heads,
                           const float *left, int64_t left_stride, const float **right,
                           const float **ahead, int64_t right_stride, int64_t count) {
    for (int64_t k = 0; k < count; k++) {
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            __builtin_prefetch(ahead[vector] + k * right_stride);
        EACH_LANE UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            UNROLLED (int head = 0; head < heads; head++)
                sums[head][vector][lane] =
                    fmaf(left[head * left_stride + k], right[vector][k * right_stride + lane],
                         sums[head][vector][lane]);
    }
}

/* Turn scores into weights, and return their sum. Slots past `length` hold another's old keys. */
INLINE float soften(float *scores, int64_t length, float scale) {
    float greatest[LANES], sums[LANES] = {0}, top = -INFINITY;
    for (int64_t at = length; at % LANES; at++)
        scores[at] = -INFINITY;
    EACH_LANE greatest[lane] = -INFINITY;
    for (int64_t at = 0; at < length; at += LANES)
        EACH_LANE greatest[lane] =
            scores[at + lane] > greatest[lane] ? scores[at + lane] : greatest[lane];
    for (int lane = 0; lane < LANES; lane++)
        top = greatest[lane] > top ? greatest[lane] : top;
    for (int64_t at = 0; at < length; at += LANES)
        EACH_LANE sums[lane] += scores[at + lane] = exponential((scores[at + lane] - top) * scale);
    return total(sums);
}

/* One row's attention, for `heads` query heads that share their keys. */
INLINE void attend_heads(const Model *model, const Step *step, int64_t row, int64_t first,
                         int heads, const uint32_t *chain, float *scores) {
    int64_t size = model->head_size, key_head = first / (model->heads / model->key_heads);
    int64_t length = model->positions[row] + 1, blocks = (length + LANES - 1) / LANES;
    int64_t stride = (blocks + TILE_VECTORS) * LANES;
    const float *queries = step->source + row * step->inputs + first * size;
    const float *right[TILE_VECTORS], *ahead[TILE_VECTORS];
    float *target = step->target + row * step->outputs + first * size, totals[TILE_HEADS];
    for (int64_t block = 0; block < blocks; block += TILE_VECTORS) {
        float sums[TILE_HEADS][TILE_VECTORS][LANES] = {0};
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
            int64_t own = MIN(block + vector, blocks - 1), next = block + vector + TILE_VECTORS;
            right[vector] = cached(model, step, chain[own], 0, key_head);
            ahead[vector] = cached(model, step, chain[next % blocks], next >= blocks, key_head);
        }
        attention_tile(sums, heads, queries, size, right, ahead, LANES, size);
        UNROLLED (int head = 0; head < heads; head++)
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                EACH_LANE scores[head * stride + (block + vector) * LANES + lane] =
                    sums[head][vector][lane];
    }
    for (int head = 0; head < heads; head++)
        totals[head] = soften(scores + head * stride, length, 1 / sqrtf(size));
    for (int64_t start = 0; start < size; start += TILE_VECTORS * LANES) {
        float sums[TILE_HEADS][TILE_VECTORS][LANES] = {0};
        int64_t at[TILE_VECTORS];
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            at[vector] = MIN(start + vector * LANES, size - LANES);
        for (int64_t block = 0; block < blocks; block++) {
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
                uint32_t next = chain[MIN(block + 1, blocks - 1)];
                right[vector] = cached(model, step, chain[block], 1, key_head) + at[vector];
                ahead[vector] = cached(model, step, next, 1, key_head) + at[vector];
            }
            attention_tile(sums, heads, scores + block * LANES, stride, right, ahead, size,
                           MIN(LANES, length - block * LANES));
        }
        UNROLLED (int head = 0; head < heads; head++)
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                EACH_LANE target[head * size + at[vector] + lane] =
                    sums[head][vector][lane] / totals[head];
    }
}
