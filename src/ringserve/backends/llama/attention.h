/* The KV cache, and attention over it.
 *
 * A head's keys in a block lie by (dimension, row) and its values by (row, dimension), so that both
 * of attention's products have their separate sums side by side. In BF16, a word of keys has two
 * dimensions, and a word of values has two rows.
 */

#define TILE_QUERIES 6
#define TILE_WORDS (TILE_VECTORS * WIDTH)

/* The words of one head's keys in a block, or of its values. */
INLINE int64_t block_words(const Model *model) { return LANES * model->head_size >> model->pairs; }

/* The values follow after all heads' keys. */
INLINE Operand *keys_in(const Model *model, const Step *step, int64_t block, int64_t head) {
    return (Operand *)step->weights + (2 * block * model->key_heads + head) * block_words(model);
}

/* For each row of a block, the checksum of its key and its value, which follow the block's keys. */
INLINE uint32_t *row_sums(const Model *model, const Step *step, int64_t block, int64_t head) {
    return step->sums + block * model->block_sums + head * LANES;
}

/* Store a row's values, and return what they add to the checksum. The first row of a pair is summed
 * as if the second were zero. The second row then adds the difference that it makes. */
INLINE uint32_t store_values(const Model *model, Operand *values, const float *x, int64_t offset) {
    int64_t size = model->head_size, first = (offset >> model->pairs) * size;
    uint32_t sum = 0, key = key_of(block_words(model) + first);
    values += first;
    if (!model->pairs) {
        memcpy(values, x, size * sizeof *x);
        return checksum(x, size * sizeof *x, block_words(model) + first);
    }
    uint32_t is_second = offset % 2;
    _Pragma("omp simd reduction(+ : sum)") for (int at = 0; at < size; at++) {
        uint32_t own = narrow(x[at]) >> 16, old = values[at], low = is_second ? old & 0xffff : own;
        uint32_t word = low | (is_second ? own << 16 : old & 0xffff0000);
        uint32_t alone = term(low, key + at * KEY_STEP);
        sum += is_second ? term(word, key + at * KEY_STEP) - alone : alone;
        values[at] = word;
    }
    return sum;
}

static void store(const Model *model, const Step *step, int64_t row) {
    int64_t size = model->head_size, half = size / 2;
    int64_t block = model->slots[row] / LANES, offset = model->slots[row] % LANES;
    const float *cosines = model->rotary + model->positions[row] * size, *sines = cosines + half;
    float *x = step->source + row * step->inputs;
    for (int64_t head = 0; step->bias && head < model->heads + model->key_heads; head++)
        rms_norm(model, x + head * size, x + head * size,
                 step->bias + (head < model->heads ? 0 : size), size);
    for (int64_t head = 0; head < model->heads + model->key_heads; head++)
        _Pragma("omp simd") for (int64_t at = 0; at < half; at++) {
            float *pair = x + head * size + at, low = pair[0], high = pair[half];
            pair[0] = low * cosines[at] - high * sines[at];
            pair[half] = high * cosines[at] + low * sines[at];
        }
    for (int64_t head = 0; head < model->key_heads; head++) {
        float *key = x + (model->heads + head) * size, *value = key + model->key_heads * size;
        Operand *keys = keys_in(model, step, block, head), *words = (Operand *)key;
        int count = size >> model->pairs;
        if (model->pairs)
            to_pairs(words, key, size);
        for (int at = 0; at < count; at++)
            keys[at * LANES + offset] = words[at];
        uint32_t sum =
            store_values(model, keys + model->key_heads * block_words(model), value, offset);
        for (int at = 0; at < count; at++)
            sum += term(words[at], key_of(at * LANES + offset));
        row_sums(model, step, block, head)[offset] = sum;
    }
}

/* A few queries of one run of rows, which share their keys. The later ones may see more of them. */
typedef struct {
    const Model *model;
    const Step *step;
    const uint32_t *chain; /* The sequence's blocks. */
    int64_t key_head, blocks;
    Operand *operands; /* Each query's. */
    float *scores, *targets[TILE_QUERIES], totals[TILE_QUERIES];
    int64_t stride, lengths[TILE_QUERIES];
    /* What was read less what was stored. Each block has a factor of its own, so that the same
     * damage to two of them does not cancel. */
    Words excess;
} Queries;

/* The keys of a sequence's block. Past its last block come the values, which are read next. */
INLINE const Operand *block_of(const Queries *queries, int64_t index) {
    const Model *model = queries->model;
    int values = index >= queries->blocks;
    uint32_t block = queries->chain[MIN(index - values * queries->blocks, queries->blocks - 1)];
    return keys_in(model, queries->step, block, queries->key_head + values * model->key_heads);
}

/* Compute the scores of `TILE_WORDS` positions. Blocks are scattered, so the processor cannot guess
 * the next ones. A pass that `checks` may be the first to read them, and fetches them ahead. */
INLINE void score(Queries *queries, int64_t first, int count, int pairs, int checks) {
    int64_t size = queries->model->head_size, words = size >> pairs;
    const Operand *keys[TILE_VECTORS], *ahead[TILE_VECTORS];
    Floats sums[TILE_QUERIES][TILE_VECTORS] = {0};
    Words terms[TILE_VECTORS] = {0};
    UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++) {
        uint64_t position = first + vector * WIDTH, block = position / LANES;
        keys[vector] = block_of(queries, MIN(block, queries->blocks - 1)) + position % LANES;
        ahead[vector] = block_of(queries, block + MIN(4, queries->blocks));
    }
    Words places = keys_from(first % LANES), right[TILE_VECTORS];
    for (int64_t at = 0; at < words; at++, places += LANES * KEY_STEP) {
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            right[vector] = *(const Words *)(keys[vector] + at * LANES);
        add_products(sums, queries->operands + at * step_words(pairs), size, count, right,
                     TILE_VECTORS, pairs);
        UNROLLED (int vector = 0; vector < TILE_VECTORS * checks; vector++) {
            __builtin_prefetch(ahead[vector] + at * LANES);
            terms[vector] += terms_of(right[vector], places + vector * WIDTH % LANES * KEY_STEP);
        }
    }
    UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++, first += WIDTH) {
        UNROLLED (int query = 0; query < count; query++)
            *(Floats *)(queries->scores + query * queries->stride + first) = sums[query][vector];
        if (checks && first < queries->lengths[0]) {
            const uint32_t *stored = row_sums(queries->model, queries->step,
                                              queries->chain[first / LANES], queries->key_head);
            Words excess = terms[vector] - *(const Words *)(stored + first % LANES);
            excess &= lane_numbers() < (uint32_t)(queries->lengths[0] - first);
            queries->excess += excess * key_of(first / LANES);
        }
    }
}

/* Turn scores into weights, as operands, and return their sum. Slots past `length` hold another's
 * old keys. */
APART float soften(const Model *model, float *scores, int64_t length) {
    float greatest[LANES], sums[LANES] = {0}, top = -INFINITY, scale = 1 / sqrtf(model->head_size);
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
    to_operands(scores, scores, length + -length % (uint64_t)LANES, model->pairs);
    return total(sums);
}

/* Compute `TILE_WORDS` dimensions of the results, or as many as are left. All queries see all rows
 * of the blocks before the last. In that one, a query skips what lies beyond its own row. */
INLINE void mix(Queries *queries, int64_t first, int count, int pairs, int checks) {
    int64_t size = queries->model->head_size, blocks = queries->blocks, starts[TILE_VECTORS];
    const Operand *weights = (Operand *)queries->scores;
    int64_t stride = queries->stride;
    Floats sums[TILE_QUERIES][TILE_VECTORS] = {0};
    UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
        starts[vector] = MIN(first + vector * WIDTH, size - WIDTH);
    for (int64_t block = 0; block < blocks; block++) {
        const Operand *values = block_of(queries, blocks + block);
        const Operand *ahead = block_of(queries, blocks + block + 2);
        int64_t row = block * LANES, end = MIN(row + LANES, queries->lengths[count - 1]), at = 0;
        Words terms = {0};
        for (; row < end; row += 1 + pairs, at += size, weights += step_words(pairs)) {
            Words places = keys_from((LANES * size >> pairs) + at), right[TILE_VECTORS];
            UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                right[vector] = *(const Words *)(values + at + starts[vector]);
            if (__builtin_expect(row + pairs < queries->lengths[0], 1))
                add_products(sums, weights, stride, count, right, TILE_VECTORS, pairs);
            else
                UNROLLED (int query = count; query--;) {
                    if (queries->lengths[query] <= row)
                        break;
                    UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
                        right[vector] &= pairs && queries->lengths[query] == row + 1 ? 0xffff : ~0u;
                    add_products(sums + query, weights + query * stride, 0, 1, right, TILE_VECTORS,
                                 pairs);
                }
            UNROLLED (int vector = 0; vector < TILE_VECTORS * checks; vector++) {
                __builtin_prefetch(ahead + at + starts[vector]);
                if (starts[vector] == first + vector * WIDTH)
                    terms += terms_of(right[vector], places + (uint32_t)starts[vector] * KEY_STEP);
            }
        }
        queries->excess += terms * key_of(block);
    }
    UNROLLED (int query = 0; query < count; query++)
        UNROLLED (int vector = 0; vector < TILE_VECTORS; vector++)
            *(Floats *)(queries->targets[query] + starts[vector]) =
                sums[query][vector] / queries->totals[query];
}

INLINE void attend_tile(Queries *queries, int count, int pairs, int checks) {
    for (int64_t first = 0; first < queries->lengths[count - 1]; first += TILE_WORDS)
        score(queries, first, count, pairs, checks);
    for (int query = 0; query < count; query++)
        queries->totals[query] = soften(queries->model, queries->scores + query * queries->stride,
                                        queries->lengths[query]);
    for (int64_t first = 0; first < queries->model->head_size; first += TILE_WORDS)
        mix(queries, first, count, pairs, checks);
}

INLINE void attend_any_tile(Queries *queries, int count, int checks) {
#define CASE(n)                                                                                    \
    if (n <= TILE_QUERIES && count == n)                                                           \
        queries->model->pairs ? attend_tile(queries, n, 1, checks)                                 \
                              : attend_tile(queries, n, 0, checks);
    CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6)
#undef CASE
}

INLINE int64_t score_stride(int64_t blocks) { return (blocks + TILE_VECTORS) * LANES; }

/* What one thread needs for a tile's scores and operands, and for a sequence's block numbers. That
 * is over 3 MiB at the longest context, and a thread's stack may be smaller. */
INLINE int64_t scratch_words(const Model *model) {
    int64_t blocks = DIVIDE_UP(model->context, LANES);
    return TILE_QUERIES * (score_stride(blocks) + model->head_size) + blocks;
}

/* The attention of a run's rows, for the query heads of one key head. In ATTEND_LAST, the last tile
 * checks the cache, and this returns whether it was sound. */
APART int attend(const Model *model, const Step *step, Run run, int64_t key_head, float *scores) {
    int64_t size = model->head_size, group = model->heads / model->key_heads;
    int64_t blocks = model->positions[run.first] / LANES + 1;
    int64_t stride = score_stride(blocks), total = (run.end - run.first) * group;
    Operand *operands = (Operand *)scores + TILE_QUERIES * stride;
    uint32_t *chain = (uint32_t *)operands + TILE_QUERIES * size;
    Queries queries = {model, step, chain, key_head, blocks, operands, scores, .stride = stride};
    uint32_t block = model->slots[run.first] / LANES;
    for (; blocks--; block = model->parents[block]) {
        if ((chain[blocks] = block) >= model->blocks)
            return 0;
        __builtin_prefetch(row_sums(model, step, block, key_head));
    }
    for (int64_t first = 0, count; first < total; first += count) {
        count = MIN(total - first, TILE_QUERIES);
        for (int query = 0; query < count; query++) {
            int64_t row = run.first + (first + query) / group;
            int64_t at = (key_head * group + (first + query) % group) * size;
            const float *own = step->source + row * step->inputs + at;
            to_operands(operands + query * size, own, size, model->pairs);
            queries.targets[query] = step->target + row * step->outputs + at;
            queries.lengths[query] = model->positions[row] + 1;
        }
        if (step->operation == ATTEND_LAST && first + count == total)
            attend_any_tile(&queries, count, 1);
        else
            attend_any_tile(&queries, count, 0);
    }
    return !total_of_terms(queries.excess);
}
