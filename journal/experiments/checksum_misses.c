/* How often does each candidate term miss 2 or 4 flips of one bit, whole cache lines apart?
 *
 *     cc -O2 -I src/ringserve journal/experiments/checksum_misses.c && ./a.out
 */
#include <stdio.h>

#include "checksum.h"

static uint64_t state = 1;
static uint32_t draw(void) { return (state = state * 6364136223846793005u + 1) >> 32; }

static uint32_t plain(uint32_t word, uint32_t key) { return word; }
static uint32_t weighted(uint32_t word, uint32_t key) { return word * key; }
static uint32_t one_shift(uint32_t word, uint32_t key) { return (word ^ word >> 16 ^ key) * key; }
static uint32_t chosen(uint32_t word, uint32_t key) { return term(word, key); }

int main(void) {
    uint32_t (*terms[])(uint32_t, uint32_t) = {plain, weighted, one_shift, chosen};
    const char *names[] = {"plain", "weighted", "one shift", "chosen"};
    for (int kind = 0; kind < 4; kind++)
        for (int flips = 2; flips <= 4; flips += 2) {
            long all = 0, worst = 0, trials = kind == 3 ? 20000000 : 1000000;
            for (int bit = 0; bit < 32; bit++) {
                long missed = 0;
                for (long trial = 0; trial < trials; trial++) {
                    uint32_t change = 0, lane = draw() % 16, lines = 256 / flips;
                    for (int flip = 0; flip < flips; flip++) {
                        uint32_t word = draw(), line = flip * lines + draw() % lines;
                        uint32_t key = key_of(16 * line + lane);
                        change += terms[kind](word ^ 1u << bit, key) - terms[kind](word, key);
                    }
                    missed += !change;
                }
                all += missed;
                worst = missed > worst ? missed : worst;
            }
            printf("%-10s %d flips: %.1e missed, %.1e for the worst bit\n", names[kind], flips,
                   all / 32. / trials, 1. * worst / trials);
        }
}
