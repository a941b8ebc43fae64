/* The steps of a Llama layer, and the arithmetic of those that go row by row.
 *
 * Every result is a chain of IEEE operations in an order that the source fixes: a sum runs over
 * its inputs from first to last, and vectors only ever hold different sums side by side. Tiles,
 * threads and vector widths choose which sums are computed together, never how one is. So the bits
 * are the same in any batch and on any processor. This needs -ffp-contract=off and no -ffast-math,
 * and is why exp is written out instead of taken from the C library.
 *
 * In BF16, the operands of attention and of each BF16 matrix are rounded. Sums, norms, the softmax
 * and the rows that pass from layer to layer stay in float32.
 */

#include <math.h>
#include <stdint.h>
#include <string.h>

#include "checksum.h"
#include "vectors.h"

#define VERSION 1 /* Raise it with any change to a result's bits. */
#define LANES 16  /* Also the rows of a cache block. */
#define TASK_ROWS 64 /* Of a product. Their inputs stay in the second-level cache. */

#define EACH_LANE _Pragma("omp simd") for (int lane = 0; lane < LANES; lane++)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define DIVIDE_UP(a, b) (((a) + (b) - 1) / (b))

/* A sequence's last row reads all the cache that its other rows do. It attends after them, in
 * ATTEND_LAST, so it alone has to check what it reads. */
enum {
    NORM, PRODUCT, ADD_PRODUCT, GATED_PRODUCT, STORE, ATTEND, ATTEND_LAST, CHECK,
    ROUTE, GATHER, COMBINE, NARROW
};

typedef struct {
    uint32_t expert, first, end;
} Tile;

/* Successive rows of one sequence, in one block. */
typedef struct {
    uint32_t first, end;
} Run;

typedef struct {
    uint32_t *positions, *slots;
    Run *lasts, *others; /* Each sequence's last row, and all the other rows. */
    const volatile uint32_t *parents;
    const float *rotary;
    int64_t most_rows, blocks, context, block_sums, heads, key_heads, head_size;
    int64_t pairs; /* 1 in BF16, and 0 in float32. */
    int64_t threads;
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
