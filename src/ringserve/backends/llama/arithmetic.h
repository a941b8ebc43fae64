/* The arithmetic of a Llama layer, in float32.
 *
 * Every result is a chain of IEEE operations in an order that the source fixes: a sum runs over
 * its inputs from first to last, and vectors only ever hold different sums side by side. Tiles,
 * threads and vector widths choose which sums are computed together, never how one is. So the bits
 * are the same in any batch and on any processor. This needs -ffp-contract=off and no -ffast-math,
 * and is why exp is written out instead of taken from the C library.
 *
 * Products and attention also sum the words that they load, and return whether the sum is right.
 */

#include <math.h>
#include <stdint.h>
#include <string.h>

#include "checksum.h"

#define VERSION 1 /* Raise it with any change to a result's bits. */
#define LANES 16  /* Also the rows of a cache block. */
#define PANEL 32
#define TASK_ROWS 64 /* Of a product. Their inputs stay in the second-level cache. */
#define TILE_ROWS 8
#define TILE_HEADS 4
#define TILE_VECTORS 4

#define UNROLLED _Pragma("GCC unroll 8") for
#define LANES_BELOW(width) _Pragma("omp simd") for (int lane = 0; lane < width; lane++)
#define EACH_LANE LANES_BELOW(LANES)
#define MIN(a, b) ((a) < (b) ? (a) : (b))

/* A sequence's last row reads all the cache that its other rows do. It attends after them, in
 * ATTEND_LAST, so it alone has to check what it reads. */
enum {
    NORM, PRODUCT, ADD_PRODUCT, GATED_PRODUCT, STORE, ATTEND, ATTEND_LAST, CHECK,
    ROUTE, GATHER, COMBINE
};

typedef struct {
    uint32_t expert, first, end;
} Tile;

typedef struct {
    uint32_t *positions, *slots, *order; /* In `order`, the sequences' last rows come first. */
    const volatile uint32_t *parents;
    const float *rotary;
    int64_t most_rows, blocks, context, block_sums, heads, key_heads, head_size;
    double epsilon;
    uint32_t *places; /* This and the rest are for experts.h. */
    float *shares;
    Tile *tiles;
    int64_t experts, per_row, normalised;
} Model;

typedef struct {
    int64_t operation;
    float *source, *target;
    void *weights; /* The layer's cache, for STORE and attention. */
    uint32_t *sums; /* One for each panel of weights, or for each key head and row of a block. */
    const float *bias; /* For STORE, the weights that norm each query and each key, if any. */
    int64_t inputs, outputs, weight_bytes, panel_bytes;
    int64_t group;  /* In FP8, the inputs that share a scale. */
    int64_t routed; /* The product is of gathered rows, and has each expert's weights in turn. */
} Step;

typedef union {
    uint32_t bits;
    float value;
} Word;

INLINE float from_bits(uint32_t bits) { return (Word){.bits = bits}.value; }

INLINE uint32_t to_bits(float value) { return (Word){.value = value}.bits; }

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

INLINE uint32_t total_of_terms(const uint32_t *lanes, int width) {
    uint32_t sum = 0;
    for (int lane = 0; lane < width; lane++)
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

/* Compute `width` lanes of each half of a panel, and return their weights' checksum. The last three
 * arguments are constants wherever this is inlined, so the sums are registers. A caller that
 * ignores the checksum does not pay for it. */
INLINE uint32_t product_lanes(float sums[][PANEL], const float *x, const char *weights,
                              int64_t inputs, int start, int width, int rows, int weight_bytes) {
    float low[TILE_ROWS][LANES] = {0}, high[TILE_ROWS][LANES] = {0};
    uint32_t terms[LANES] = {0}, keys[LANES];
    LANES_BELOW(width) keys[lane] = key_of(start + lane);
    for (int64_t input = 0; input < inputs; input++, weights += PANEL * weight_bytes) {
        const uint32_t *words = (const uint32_t *)weights + start;
        __builtin_prefetch(weights + 4096);
        LANES_BELOW(width) {
            float first_half = from_bits(weight_bytes == 2 ? words[lane] << 16 : words[lane]);
            float second_half =
                from_bits(weight_bytes == 2 ? words[lane] & 0xffff0000 : words[LANES + lane]);
            UNROLLED (int row = 0; row < rows; row++) {
                low[row][lane] = fmaf(x[row * inputs + input], first_half, low[row][lane]);
                high[row][lane] = fmaf(x[row * inputs + input], second_half, high[row][lane]);
            }
            terms[lane] += term(words[lane], keys[lane]);
            if (weight_bytes == 4)
                terms[lane] += term(words[LANES + lane], keys[lane] + LANES * KEY_STEP);
            keys[lane] += PANEL * weight_bytes / 4 * KEY_STEP;
        }
    }
    UNROLLED (int row = 0; row < rows; row++)
        LANES_BELOW(width) {
            sums[row][start + lane] = low[row][lane];
            sums[row][LANES + start + lane] = high[row][lane];
        }
    return total_of_terms(terms, width);
}

/* The FP8 number in this byte of a word, over 2^120: its bits are only moved, and the scale makes up
 * for the exponent's other bias. The product is thus the true one, rounded once. */
INLINE float narrow(uint32_t word, int byte) {
    return from_bits((uint32_t)((int32_t)(word << (24 - 8 * byte)) >> 4) & 0x87f00000);
}

/* `product_lanes` for FP8, with the same bits as if the scaled weights were stored in float32.
 * Each group of inputs begins with its scales. A word then has two inputs of each half's lane. */
INLINE uint32_t scaled_lanes(float sums[][PANEL], const float *x, const char *weights,
                             int64_t inputs, int64_t group, int start, int width, int rows) {
    float low[TILE_ROWS][LANES] = {0}, high[TILE_ROWS][LANES] = {0}, scales[2][LANES];
    uint32_t terms[LANES] = {0}, keys[LANES];
    const uint32_t *words = (const uint32_t *)weights + start;
    LANES_BELOW(width) keys[lane] = key_of(start + lane);
    for (int64_t input = 0; input < inputs;) {
        UNROLLED (int half = 0; half < 2; half++, words += LANES)
            LANES_BELOW(width) {
                scales[half][lane] = from_bits(words[lane]);
                terms[lane] += term(words[lane], keys[lane]);
                keys[lane] += LANES * KEY_STEP;
            }
        for (int64_t end = input + group; input < end; input += 2, words += LANES) {
            __builtin_prefetch(words + 1024);
            LANES_BELOW(width) {
                UNROLLED (int next = 0; next < 2; next++) {
                    float first_half = narrow(words[lane], next) * scales[0][lane];
                    float second_half = narrow(words[lane], 2 + next) * scales[1][lane];
                    UNROLLED (int row = 0; row < rows; row++) {
                        float value = x[row * inputs + input + next];
                        low[row][lane] = fmaf(value, first_half, low[row][lane]);
                        high[row][lane] = fmaf(value, second_half, high[row][lane]);
                    }
                }
                terms[lane] += term(words[lane], keys[lane]);
                keys[lane] += LANES * KEY_STEP;
            }
        }
    }
    UNROLLED (int row = 0; row < rows; row++)
        LANES_BELOW(width) {
            sums[row][start + lane] = low[row][lane];
            sums[row][LANES + start + lane] = high[row][lane];
        }
    return total_of_terms(terms, width);
}

INLINE int product_tile(const Step *step, int64_t panel, int64_t first, int rows, int width) {
    int64_t inputs = step->inputs;
    const float *x = step->source + first * inputs;
    const char *weights = (char *)step->weights + panel * step->panel_bytes;
    float sums[TILE_ROWS][PANEL];
    uint32_t found = 0;
    for (int start = 0; start < LANES; start += width)
        if (step->weight_bytes == 1)
            found += scaled_lanes(sums, x, weights, inputs, step->group, start, width, rows);
        else if (step->weight_bytes == 2)
            found += product_lanes(sums, x, weights, inputs, start, width, rows, 2);
        else
            found += product_lanes(sums, x, weights, inputs, start, width, rows, 4);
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
    return found == step->sums[panel];
}

/* A head's keys in a block lie by (dimension, row) and its values by (row, dimension), so that
 * both of attention's products have their separate sums side by side. */
INLINE float *cached(const Model *model, const Step *step, int64_t block, int value, int64_t head) {
    int64_t index = (2 * block + value) * model->key_heads + head;
    return (float *)step->weights + index * LANES * model->head_size;
}

/* For each row of a block, the checksum of its key and its value, which follow the block's keys. */
INLINE uint32_t *row_sums(const Model *model, const Step *step, int64_t block, int64_t head) {
    return step->sums + block * model->block_sums + head * LANES;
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
        const float *key = x + (model->heads + head) * size, *value = key + model->key_heads * size;
        float *keys = cached(model, step, block, 0, head);
        for (int64_t at = 0; at < size; at++)
            keys[at * LANES + offset] = key[at];
        memcpy(cached(model, step, block, 1, head) + offset * size, value, size * sizeof *value);
        uint32_t sum = checksum(value, size * sizeof *value, (LANES + offset) * size);
        for (int at = 0; at < size; at++)
            sum += term(to_bits(key[at]), key_of(at * LANES + offset));
        row_sums(model, step, block, head)[offset] = sum;
    }
}

/* sums[head][vector] += left[head][k] * right[vector][k], for each k in turn.
 * Blocks are scattered, so the processor cannot guess the next ones: `ahead` names them.
 * `terms` gets the checksum of each lane of each vector, whose first word has its one of `places`. */
INLINE void attention_tile(float sums[TILE_HEADS][TILE_VECTORS][LANES], int heads,
                           const float *left, int64_t left_stride, const float **right,
                           const float **ahead, int64_t right_stride, int64_t count,
                           uint32_t terms[TILE_VECTORS][LANES], const int64_t *places, int checks) {
    uint32_t keys[LANES];
    EACH_LANE keys[lane] = key_of(lane);
    for (int64_t k = 0; k < count; k++) {
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            __builtin_prefetch(ahead[vector] + k * right_stride);
        EACH_LANE {
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
                float value = right[vector][k * right_stride + lane];
                UNROLLED (int head = 0; head < heads; head++)
                    sums[head][vector][lane] =
                        fmaf(left[head * left_stride + k], value, sums[head][vector][lane]);
                if (checks)
                    terms[vector][lane] +=
                        term(to_bits(value), keys[lane] + (uint32_t)places[vector] * KEY_STEP);
            }
            keys[lane] += (uint32_t)right_stride * KEY_STEP;
        }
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

/* One row's attention, for `heads` query heads that share their keys. If it `checks`, it returns
 * whether those keys and values were sound. */
INLINE int attend_heads(const Model *model, const Step *step, int64_t row, int64_t first, int heads,
                        const uint32_t *chain, float *scores, int checks) {
    /* What was read less what was stored. Each block has a factor of its own, so that the same
     * damage to two of them does not cancel. */
    uint32_t excess[LANES] = {0};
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
        uint32_t terms[TILE_VECTORS][LANES] = {0};
        const int64_t places[TILE_VECTORS] = {0};
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            if (checks && block + vector < blocks)
                __builtin_prefetch(row_sums(model, step, chain[block + vector], key_head));
        attention_tile(sums, heads, queries, size, right, ahead, LANES, size, terms, places, checks);
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            if (checks && block + vector < blocks) {
                const uint32_t *stored = row_sums(model, step, chain[block + vector], key_head);
                int rows = length - (block + vector) * LANES;
                uint32_t factor = key_of(block + vector);
                EACH_LANE excess[lane] +=
                    (terms[vector][lane] - stored[lane]) * (lane < rows ? factor : 0);
            }
        UNROLLED (int head = 0; head < heads; head++)
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                EACH_LANE scores[head * stride + (block + vector) * LANES + lane] =
                    sums[head][vector][lane];
    }
    for (int head = 0; head < heads; head++)
        totals[head] = soften(scores + head * stride, length, 1 / sqrtf(size));
    for (int64_t start = 0; start < size; start += TILE_VECTORS * LANES) {
        float sums[TILE_HEADS][TILE_VECTORS][LANES] = {0};
        int64_t at[TILE_VECTORS], places[TILE_VECTORS];
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
            at[vector] = MIN(start + vector * LANES, size - LANES);
            places[vector] = LANES * size + at[vector];
        }
        for (int64_t block = 0; block < blocks; block++) {
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
                uint32_t next = chain[MIN(block + 1, blocks - 1)];
                right[vector] = cached(model, step, chain[block], 1, key_head) + at[vector];
                ahead[vector] = cached(model, step, next, 1, key_head) + at[vector];
            }
            uint32_t terms[TILE_VECTORS][LANES] = {0};
            attention_tile(sums, heads, scores + block * LANES, stride, right, ahead, size,
                           MIN(LANES, length - block * LANES), terms, places, checks);
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
                uint32_t factor = start + vector * LANES < size ? key_of(block) : 0;
                EACH_LANE excess[lane] += terms[vector][lane] * factor;
            }
        }
        UNROLLED (int head = 0; head < heads; head++)
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                EACH_LANE target[head * size + at[vector] + lane] =
                    sums[head][vector][lane] / totals[head];
    }
    return !checks || !total_of_terms(excess, LANES);
}
