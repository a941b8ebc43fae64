# BF16 arithmetic

## The problem

On a Xeon with AMX, vLLM in BF16 made twice our tokens at 64 streams, and read a long prompt in a third of the time. Our
kernel computed in float32, and the cores idled for a quarter of the run. A row's bits may depend on neither its batch nor its host.

## One arithmetic for every processor

`VDPBF16PS` adds two products to a float32 sum, the odd input first, and rounds after each. Two `fmaf` do the same, except
that the instruction takes subnormal operands and results for zero.

| Way to agree on subnormal numbers | Verdict |
|---|---|
| Set the processor's flush modes in the portable code | Not built. It would change the thread's other arithmetic, and each architecture has its own rules |
| Flush after each `fmaf` | Not built: about three more operations for each one |
| Pin the instruction, and refuse hosts without it | Not needed |
| **Round operands below 2^-56 to zero** | Chosen. Each operand is then a multiple of 2^-63, so no product or sum is subnormal. It costs nothing in the inner loop |

`tests/backends/test_precision.py` compares all four builds with each other and with the definition, with operands
scaled down as far as 2^-135. With the flush removed, all seven of those cases fail.

Only the cache, attention's operands and the inputs of BF16 matrices are rounded. Rows between layers stay in float32, so
the split cannot matter. Matrices in F16, F32 or FP8 keep float32 inputs. Float32 generations have the bits that they had.

One source serves both precisions: a word holds one number or two. It is built four times, since the compiler's function clones cannot
differ in vector width or use the instruction. All four builds ran on an EPYC of model 17 (Zen 4), and the AVX2 build also on model 1 (Zen 3).
A Xeon of model 207 (Emerald Rapids) has run all four too, and no Arm processor has. AMX adds in another order, so it would be a third arithmetic. It was not built, since no processor with it was at hand.

## Quality

`bench/real_model/quality.py`, on 8 passages of 1,024 tokens. The last three columns are against our float32.

| Model | System | Perplexity | Mean error of a log probability | KL | Same likeliest token |
|---|---|---|---|---|---|
| SmolLM2-135M | float32 | 11.522 | | | |
| | BF16 | 11.528 | 0.011 | 0.00012 | 99.4% |
| | `transformers` in BF16 | 11.525 | 0.032 | 0.00101 | 97.4% |
| SmolLM2-360M | float32 | 7.766 | | | |
| | BF16 | 7.766 | 0.010 | 0.00011 | 99.5% |
| | `transformers` in BF16 | 7.769 | 0.027 | 0.00078 | 98.0% |

So the default follows the checkpoint's `dtype`. BF16 halves the cache everywhere, and without the instruction it is about as fast as float32.
The default `cache_rows` is unchanged, so that `up` and amendments know a saved generation again.

## The kernel on Zen 4

These are CPU times of one thread on a busy machine, with SmolLM2-135M's first 10 layers. Each figure is the least of many
steps (of two, for the long prompt), and the ranges are of three alternating runs.

| Step, ms | `c4cf386d` | BF16 | Gain |
|---|---|---|---|
| A prompt of 2,000 | 2,578 to 2,951 | 1,419 to 1,461 | 1.9 |
| A prompt of 128 | 102 to 119 | 65 to 67 | 1.8 |
| A token of 32 streams | 32 to 39 | 24 to 25 | 1.6 |
| A token of 8 streams | 9.7 to 12.5 | 10.3 to 10.6 | 1.1 |
| A token of 1 stream | 6.0 to 7.4 | 6.8 to 7.3 | 1.0 |

The core peaks at 205 GFLOP/s with the instruction, and 104 without. Products of 64 rows reach 165, and attention over a long prompt 109.
One stream is bound by memory. The next table separates the instruction from the rest, in one run on 6 layers.

| Build and precision, ms | Products, 64 rows | Attention, 32 streams | Attention, 64 rows at 2,000 |
|---|---|---|---|
| AVX-512 BF16, in BF16 | 16.5 | 2.9 | 15.9 |
| AVX-512 BF16, in float32 | 30.0 | 4.8 | 24.9 |
| AVX-512 alone, in BF16 | 30.8 | 3.2 | 24.6 |
| AVX2, in BF16 | 41.1 | 5.5 | 44.4 |
| AVX2, in float32 | 40.2 | 7.6 | 41.3 |

## The instruction loses on Intel

We had assumed that the build with `VDPBF16PS` is the fastest wherever it runs. On a Xeon of model 207, whose virtual machine hides AMX, it is the slower one.
These are one thread's CPU times in ms, for all of SmolLM2-135M in BF16, in three alternating runs on a busy machine (`bench/real_model/steps.py`).

| A token of | With the instruction | With two `fmaf` | Gain |
|---|---|---|---|
| 1 stream | 33.5, 37.5, 29.1 | 29.4, 30.8, 29.2 | Within the noise |
| 16 streams | 76.5, 78.0, 72.9 | 58.1, 59.8, 59.6 | 1.3 |
| 64 streams | 267, 272, 262 | 196, 217, 197 | 1.3 |
| ... its products alone | 167, 170, 167 | 115, 117, 117 | 1.4 |

So Intel processors now take the plain AVX-512 build. All builds give the same bits, so no generation changes. Its products reach 116 GFLOP/s there.

## The race

`bench/real_model/race.py` ran three alternating rounds on a quiet 32-core Zen 3 machine, with no stolen time. **It has AVX2 and no BF16 instruction**,
so this race does not show the instruction's gain. No quiet Zen 4 machine could be had. The weights were random, in SmolLM2's shapes, since that machine could not
download the model. Four or five jobs ran side by side, each on four cores, so they shared memory bandwidth. No official CPU build of vLLM was
in our registries. llama.cpp is the source in `llama-cpp-python` 0.3.36, compiled for the processor, in BF16 over two RPC servers.

| Shape | System | 1 stream, tokens/s | 64 streams | First token of 2,000, s | Idle at 64 streams |
|---|---|---|---|---|---|
| 135M | BF16 | 44.1, 50.6, 51.1 | 206, 192, 190 | 3.61, 3.70, 3.53 | 11% |
| | Float32 | 41.4, 40.6, 50.5 | 173, 194, 184 | 3.25, 4.01, 3.34 | 11 to 14% |
| | `c4cf386d` | 49.3, 47.1, 45.9 | 124, 158, 162 | 6.66, 5.19, 5.36 | 26 to 31% |
| | llama.cpp | 52.1, 54.1, 43.1 | 84, 94, 93 | 6.21, 5.91, 5.83 | 47% |
| 360M | BF16 | 21.4, 21.3, 24.9 | 96, 101, 98 | 6.79, 6.80, 6.85 | 10% |
| | `c4cf386d` | 24.0, 27.8, 26.2 | 61, 70, 72 | 10.17, 9.39, 9.88 | 18 to 22% |
| | llama.cpp | Cut off after 135 s in each round | | | |

- Against llama.cpp, 2.1 times at 64 streams and 1.6 for the first token meet the targets of 2 and 1.5. One stream, at 1.0, misses 1.3.
- The yardstick that stands for vLLM is missed by far: 1.2 times `c4cf386d` at 64 streams against 3.9, 1.4 against 5.8 on the larger shape, and 1.5 against
  4.1 for the first token. Four such cores do about 400 GFLOP/s by calculation, which allows 550 tokens/s and 1.4 s, so the yardstick lies beyond their roofline.
  The kernel's own times there allow about 280 tokens/s and 2.6 s.
- **One stream on the larger shape is 18% slower than before.** The cause is not known. On one thread, the two AVX2 kernels take the same time. The suspects are
  the fifth job beside it, and the prefetch below.
- The idle share fell with the new head, with no change to it for this purpose. As the streams end, it still runs four small microbatches on two stages, and each reads all the weights.
- One answer of each BF16 run was compared with `reference`, and all six were equal.

## The race on Intel, with the real weights

0.14.0 and `c4cf386d` took turns three times on four cores of the Xeon above, with no stolen time. Other work ran on other cores. 0.14.0 ran AVX-512's plain multiplications in BF16,
and `c4cf386d` ran float32. One answer of each run was compared with today's `reference`, and all were equal.

| Model | System | 1 stream, tokens/s | 64 streams | First token of 2,000, s |
|---|---|---|---|---|
| 135M | 0.14.0 | 41.4, 54.1, 44.5 | 366, 379, 344 | 1.97, 2.00, 2.08 |
| | `c4cf386d` | 49.2, 47.6, 45.9 | 303, 290, 296 | 2.41, 2.25, 2.47 |
| 360M | 0.14.0 | 19.0, 19.9, 20.7 | 141.4, 139.2, 149.1 | 4.8, 4.73, 4.77 |
| | `c4cf386d` | 20.4, 19.4, 21.5 | 121.5, 121.0, 112.6 | 5.11, 5.44, 5.25 |

The larger model's single stream is not slower here, so the 18% above belongs to that machine or that run. The gain at 64 streams is 1.2, far from the yardstick's 3.9 and 5.8.
Those came from AMX, which no machine of ours offers. At the kernel's 116 GFLOP/s, four cores could do about 570 tokens/s of this workload on the smaller model.

## What failed, and wrong guesses

- The first portable code kept inputs in pairs and widened them for each use. It was guessed to cost 15% with AVX2, and cost 65%. Those builds now keep rounded inputs in float32.
- A product fetches the panel that its thread should take next. On one thread that took a step of one row from 16.2 to 12.3 ms (17.9 to 16.4 in shared memory),
  and gained nothing at 16 rows. With several threads the guess can be wrong, and that was not measured by itself.
- Prefetching into the first-level cache was 13% slower at 16 rows. A trial of 256-row tasks was void, since it changed a build that the machine did not run.
- Checksums cost about 20% of a step of 16 rows in BF16, since the arithmetic beside them has halved. They stay.
- Weights in shared memory, with small pages, take 10 to 17% longer than in huge pages, and 33% with one row and that prefetch. That is the next thing to try.
- Sampling at a temperature takes 200 to 290 µs a row on one thread, against 16 µs for greedy. [Counting levels in C](../experiments/levels_in_c.patch) took it
  to 130, but doubled it at low temperatures and added 40 lines. It was not shipped.
