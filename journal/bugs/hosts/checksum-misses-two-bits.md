# The memory checksum missed bits 14 and 31 flipping together

Found by the model that [designed it](../../decisions/checks-in-the-pass.md), and left then for speed.

**How it showed.** With those bits flipped in two neighbouring words, 49,959 of 100,000 sums did not change.

**Cause.** The first shift left only the top bit of that change, which one multiplication cannot spread.

**Fix.** A second multiplication by the key, and another shift. These are the most misses in 100,000, over all patterns of up to three bits in the first two words:

| After the old term | Misses |
|---|---|
| Nothing | 49,959 |
| Times the key | 4,629 |
| Times a constant, and a shift | 31 |
| **Times the key, and a shift** | 0 |

**Tests.** `test_no_pair_of_bits_that_flips_in_two_words_leaves_the_checksum_as_it_was`.

**Cost.** A term takes 10 operations, not 7. Sums between stages change, so old and new hosts cannot share a ring. Answers do not change.
These are ms from `bench/step.py`, for six layers of SmolLM2 on one thread, in alternating runs. The machine was busy, and its noise is as large as the cost.

| Step | Before | After |
|---|---|---|
| 1 stream of 256 | 1.74, 2.05, 2.07 | 2.30, 2.87, 2.12 |
| 16 of 256 | 7.8, 7.4, 7.1 | 11.1, 8.3, 6.8 |
| 64 of 64 | 22.9, 21.9, 21.3 | 32.1, 29.4, 19.9 |
| A prompt of 256 | 115, 87, 112 | 78, 106, 92 |
