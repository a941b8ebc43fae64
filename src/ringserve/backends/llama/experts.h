/* A mixture of experts: which ones each row goes to, and the sum of what they give.
 *
 * A row is copied once for each expert that it chose, so that one expert's rows lie together and its
 * weights are read once for them all. The batch decides only where a copy lies. The choice, the
 * shares and the order of the sum come from the row's own scores.
 */

/* Threads must agree on a step's tasks without reading `tiles`, which the next layer writes again.
 * So a product has this many tiles whatever the rows chose, and the spare ones are empty. */
static int64_t most_tiles(const Model *model, int64_t rows) {
    int64_t choices = rows * model->per_row;
    return MIN(choices, model->experts + choices / TASK_ROWS);
}

/* Rank a row's best experts. A tie goes to the lower one. Scores that damage has made NaN still
 * give different experts that exist. */
static void choose(const Model *model, const float *scores, uint32_t *chosen, float *shares) {
    char taken[model->experts];
    memset(taken, 0, sizeof taken);
    for (int64_t rank = 0; rank < model->per_row; rank++) {
        int64_t best = -1;
        for (int64_t expert = 0; expert < model->experts; expert++)
            if (!taken[expert] && (best < 0 || scores[expert] > scores[best]))
                best = expert;
        taken[chosen[rank] = best] = 1;
    }
    float top = scores[chosen[0]], sum = 0;
    for (int64_t expert = 0; expert < model->experts; expert++)
        if (taken[expert] || !model->normalised)
            sum += exponential(scores[expert] - top);
    for (int64_t rank = 0; rank < model->per_row; rank++)
        shares[rank] = exponential(scores[chosen[rank]] - top) / sum;
}

/* Give each choice its share and the place of its copy, and cut each expert's copies into tiles. */
static void route(const Model *model, const Step *step, int64_t rows) {
    uint32_t counts[model->experts], next[model->experts], *places = model->places;
    int64_t per_row = model->per_row;
    memset(counts, 0, sizeof counts);
    for (int64_t row = 0; row < rows; row++)
        choose(model, step->source + row * step->inputs, places + row * per_row,
               model->shares + row * per_row);
    for (int64_t choice = 0; choice < rows * per_row; choice++)
        counts[places[choice]]++;
    Tile *tile = memset(model->tiles, 0, most_tiles(model, rows) * sizeof(Tile));
    for (uint32_t expert = 0, end = 0; expert < model->experts; expert++) {
        next[expert] = end;
        end += counts[expert];
        for (uint32_t first = next[expert]; first < end; first += TASK_ROWS)
            *tile++ = (Tile){expert, first, MIN(first + TASK_ROWS, end)};
    }
    for (int64_t choice = 0; choice < rows * per_row; choice++)
        places[choice] = next[places[choice]]++;
}

INLINE void gather(const Model *model, const Step *step, int64_t row) {
    for (int64_t choice = row * model->per_row; choice < (row + 1) * model->per_row; choice++)
        memcpy(step->target + model->places[choice] * step->inputs,
               step->source + row * step->inputs, step->inputs * sizeof(float));
}

INLINE void combine(const Model *model, const Step *step, int64_t row) {
    for (int64_t at = 0; at < step->inputs; at += LANES) {
        float sums[LANES] = {0};
        for (int64_t choice = row * model->per_row; choice < (row + 1) * model->per_row; choice++) {
            const float *output = step->source + model->places[choice] * step->inputs + at;
            EACH_LANE sums[lane] = fmaf(model->shares[choice], output[lane], sums[lane]);
        }
        EACH_LANE step->target[row * step->inputs + at + lane] += sums[lane];
    }
}
