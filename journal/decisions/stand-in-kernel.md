# The stand-in's kernel and delay

All figures here come from a busy 32-core virtual machine (AMD EPYC, AVX-512).

## Problem

Every row passes through every layer, and the benchmark and the checker recompute every answer. In
numpy one answer (1,000 + 200 tokens, 96 layers) took 0.28 s, so checking 30,000 would take over two
core-hours. With the delay at 0, numpy would also have been what a saturation benchmark measures.

## Arithmetic

Microseconds for a row and layer, on a stage of 8 layers:

| Design | 1 row | 256 prompt rows | 256 sessions |
|---|---|---|---|
| numpy, one session at a time | 13.6 | 2.0 | 12.5 |
| numpy, running sums over the whole batch | 9.9 | 1.6 | 1.7 |
| C, all layers on one row while it is in L1 | 0.27 | 0.18 | 0.18 to 0.21 |

The C kernel carries each layer's closing XOR into the next layer's multiply, so a layer is one pass.
It takes 24 layers at a time, since 96 layers of weights (1.5 MB) exceed the second-level cache.
Three inner loops were tried on that answer: one accumulator 22.7 ms, an array of 64 partial sums
33.3 ms (22.0 with forced unrolling), four interleaved quarters 18.0 ms. The last stayed.

numpy remains for machines with no compiler, and a property test holds the two equal.

The tokenizer stayed in Python: one regular expression and two `map`s do 5.6 million words a second,
so a gateway at 150,000 spends 3% of a core.

## The cache

One `memory` for each block and layer is enough, because only full blocks are shared. It is an
anonymous mapping with huge pages turned off. `np.zeros` asks for huge pages on large arrays, and a
first touch would then cost 2 MB.

## The delay

`run` first slept out the delay itself. A trace of one idle stream then showed about 200 µs of
position checks, 130 µs of usage recording and 165 µs of oversleep on each stage, all on top of the
delay: 6 ms a token over 12 stages. The delay is defined from a batch's start to its release, so the
interface became `run` and `wait`, with the stage's own work between them.

`wait` wakes early by the running median of its oversleep, and spins for what is left. On an 8 ms
delay the median lateness fell from 98 to 26 µs, and it is never early. The spin is capped at 250 µs
and at 1/32 of the delay, because 1,000 one-layer stages may share a few cores.
