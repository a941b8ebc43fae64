/* Products of rows with a matrix, a panel of 32 outputs at a time.
 *
 * They also sum the words that they load, and return whether the sum is right.
 */

#define PANEL 32
#define TILE_ROWS (WIDTH == 16 ? 8 : 4) /* Their sums stay in registers. */

/* How a panel lies, for each input in turn. */
enum {
    SINGLES, /* Each output's float32 weight. */
    PAIRS,   /* The same, with two inputs in BF16 to a word. The rows are in BF16 too. */
    HALVES,  /* BF16 weights for float32 rows. Outputs j and j + 16 share a word. */
    QUARTERS /* FP8. Each group of inputs begins with its scales. A word has two inputs' HALVES. */
};

/* Weights that will soon be needed, and how far to go on in them for each vector that is read. */
typedef struct {
    const char *next;
    int64_t stride;
} Ahead;

typedef struct {
    const Operand *words;
    Words keys, terms;
    Ahead ahead;
} Reader;

INLINE Words next_vector(Reader *reader) {
    Words words = *(const Words *)reader->words;
    __builtin_prefetch(reader->ahead.next, 0, 2);
    reader->ahead.next += reader->ahead.stride;
    reader->terms += terms_of(words, reader->keys);
    reader->keys += LANES * KEY_STEP;
    reader->words += LANES;
    return words;
}

/* The FP8 numbers in this byte of each word, over 2^120: their bits are only moved, and the scale
 * makes up for the exponent's other bias. The product is thus the true one, rounded once. */
INLINE Floats from_fp8(Words words, int byte) {
    return (Floats)((Words)((Signed)(words << (24 - 8 * byte)) >> 4) & 0x87f00000);
}

/* Compute a vector of each half of a panel. The last two arguments are constants wherever this is
 * inlined, so the sums are registers. A caller that ignores the checksum does not pay for it. */
INLINE void product_vectors(Floats sums[][TILE_VECTORS], const Step *step, const Operand *x,
                            int64_t words, Reader *reader, int rows, int layout) {
    for (const Operand *end = x + words; x < end;) {
        Words first = next_vector(reader), second = layout == HALVES ? first : next_vector(reader);
        if (layout == HALVES)
            first = (Words)low_halves(first), second = (Words)high_halves(second);
        if (layout != QUARTERS) {
            add_products(sums, x, words, rows, (Words[]){first, second}, 2, layout == PAIRS);
            x += step_words(layout == PAIRS);
            continue;
        }
        for (const Operand *group_end = x + step->group; x < group_end;) {
            Words bytes = next_vector(reader);
            UNROLLED (int byte = 0; byte < 2; byte++) {
                Words scaled[] = {(Words)(from_fp8(bytes, byte) * (Floats)first),
                                  (Words)(from_fp8(bytes, 2 + byte) * (Floats)second)};
                add_products(sums, x++, words, rows, scaled, 2, 0);
            }
        }
    }
}

APART void finish(const Step *step, int64_t panel, int64_t first, int rows, float sums[][PANEL]) {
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

INLINE int product_tile(const Step *step, int64_t panel, int64_t first, Ahead *ahead, int rows,
                        int layout) {
    int64_t words = step->inputs >> (layout == PAIRS && PACKS);
    const Operand *x = (Operand *)step->source + first * words;
    const Operand *weights = (Operand *)step->weights + panel * step->panel_bytes / 4;
    _Alignas(64) float results[TILE_ROWS][PANEL];
    Reader reader = {.ahead = *ahead};
    for (int start = 0; start < LANES; start += WIDTH) {
        Floats sums[TILE_ROWS][TILE_VECTORS] = {0};
        reader.words = weights + start, reader.keys = keys_from(start);
        product_vectors(sums, step, x, words, &reader, rows, layout);
        UNROLLED (int row = 0; row < rows; row++) {
            *(Floats *)(results[row] + start) = sums[row][0];
            *(Floats *)(results[row] + LANES + start) = sums[row][1];
        }
    }
    *ahead = reader.ahead;
    finish(step, panel, first, rows, results);
    return total_of_terms(reader.terms) == step->sums[panel];
}

/* Only the last tile checks the weights, which covers the tiles before it. */
INLINE int product_tiles(const Step *step, int64_t panel, int64_t row, int64_t end, Ahead ahead,
                         int layout) {
    for (; end - row > TILE_ROWS; row += TILE_ROWS)
        product_tile(step, panel, row, &ahead, TILE_ROWS, layout);
#define CASE(n)                                                                                    \
    if (n <= TILE_ROWS && end - row == n)                                                          \
        return product_tile(step, panel, row, &ahead, n, layout);
    CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) CASE(7) CASE(8)
#undef CASE
    return 0;
}

/* Only a panel's first pass would wait for memory. So its passes together fetch the panel that this
 * thread will most likely take next. */
APART int product(const Model *model, const Step *step, int64_t panel, int64_t row, int64_t end) {
    int64_t passes = DIVIDE_UP(end - row, TILE_ROWS) * (LANES / WIDTH);
    Ahead ahead = {(char *)step->weights + (panel + model->threads) * step->panel_bytes,
                   DIVIDE_UP(4 * LANES, passes)};
    switch (step->weight_bytes) {
    case 1: return product_tiles(step, panel, row, end, ahead, QUARTERS);
    case 4: return product_tiles(step, panel, row, end, ahead, SINGLES);
    }
    return model->pairs ? product_tiles(step, panel, row, end, ahead, PAIRS)
                        : product_tiles(step, panel, row, end, ahead, HALVES);
}
