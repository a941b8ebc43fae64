/* How often does the checksum miss a bad line of a bus of 32, 16 or 8 bits, by its first shift?
 *
 *     cc -O2 -I src/ringserve/system journal/experiments/checksum_narrow_bus.c && ./a.out
 */
#include <stdio.h>

#include "checksum.h"

static uint64_t state = 1;
static uint32_t draw(void) { return (state = state * 6364136223846793005u + 1) >> 32; }

static uint32_t shifted(uint32_t word, uint32_t key, int shift) {
    uint32_t product = (word ^ word >> shift ^ key) * key;
    return product ^ product >> 16;
}

int main(void) {
    uint32_t lines[] = {1, 0x00010001, 0x01010101};
    long trials = 1000000;
    for (int shift = 13; shift <= 21; shift++, puts("")) {
        printf("shift %d, the worst line:", shift);
        for (int bus = 0; bus < 3; bus++)
            for (int words = 2; words <= 8; words *= 4) {
                long worst = 0;
                for (int bit = 0; bit < 32 >> bus; bit++) {
                    long missed = 0;
                    for (long trial = 0; trial < trials; trial++) {
                        uint32_t change = 0, first = draw() % 512 * 8;
                        for (int at = 0; at < words; at++) {
                            uint32_t word = draw(), key = key_of(first + at);
                            change += shifted(word ^ lines[bus] << bit, key, shift)
                                      - shifted(word, key, shift);
                        }
                        missed += !change;
                    }
                    worst = missed > worst ? missed : worst;
                }
                printf("  %d bits, %d words %.0e", 32 >> bus, words, 1. * worst / trials);
            }
    }
}
