# A real model, bit for bit

Figures are for SmolLM2-135M-Instruct on a 32-core virtual machine (AMD EPYC, AVX-512). Those marked
*busy* were taken while other work kept its load between 20 and 60.

## Problem

A token must not depend on its batch, on how its prompt was cut, on a cached prefix or on the number
of threads. PyTorch breaks that at once: a row's product alone and among 8, 64 or 256 rows had
different bits. One bit can flip a token, and a failover would then continue a different answer.

## Two ways to invariance

**Fixed tiles in PyTorch.** Every operation runs on one thread, on 16 rows padded with zeros.
Attention takes a cache block's rows at their own offsets, so its shape depends on the position
alone. Nothing documents that a BLAS treats a tile's rows alike, so a load checks it.

**A fixed order of addition in C.** Each output is one chain of fused multiply-adds over its inputs,
first to last. Vectors hold different outputs side by side, never parts of one sum. Tiles, threads
and vector widths then cannot matter, and there is no padding. With our own `exp`, the bits are also
the same with AVX-512, AVX2 and no vectors at all, which a test compiles and compares. BF16 weights
stay BF16 in memory and are widened exactly in registers, so float32 arithmetic reads half the bytes.

What invariance costs, in milliseconds of one thread for all layers' products
(`bench/real_model/invariance.py`; *busy*, with the quiet machine described below in brackets):

| Rows | Plain PyTorch, not invariant | Fixed tiles | Kernel |
|---|---|---|---|
| 1 | 92 (40) | 180 (96) | 32 (14) |
| 8 | 149 (77) | 177 (107) | 40 (40) |
| 64 | 381 (219) | 628 (324) | 108 (326) |
| 256 | 1,035 (691) | 1,393 (963) | 375 (1,287) |

Tiles cost 1.2 to 2.4 times plain PyTorch. The bracketed kernel figures predate the AVX2 fix below.

The kernel is the default, and needs no PyTorch. The tiles stay for machines with no compiler. Their
bits differ from the kernel's, so the pin names the engine. Against `transformers` in float32, the
largest difference in a logit was 0.0002 for the kernel and 0.0001 for the tiles, on prompts of 31 to
669 tokens.

## Threads

Three stages on one machine share their cores, and a barrier stalls everyone whenever one thread is
descheduled. So the kernel has none: threads claim numbered tasks, and wait only for unfinished tasks.
Each stage can then use 8 threads without knowing its neighbours. OpenMP was not tried.

## Comparison

`bench/real_model/compare.py`: 8 cores, prompts of 128 tokens, greedy answers of 64. ringserve and
llama.cpp answer over HTTP; `transformers` runs one static batch in its own process. llama.cpp is the
copy in llama-cpp-python 0.3.38, compiled for the machine. Float32 is the like-for-like precision:
in every run its checked answers equalled our reference, and in BF16 many did not.

**One stream**, on a quiet machine, median of 3 (the last three rows: one run). The trained model
could not be downloaded there, so these use random weights of its shape (`random_model.py`). They
predate the AVX2 fix, and llama.cpp had flash attention on.

| System | Tokens/s | First token, ms | Gap, ms |
|---|---|---|---|
| ringserve, 3 hosts | 61 | 157 | 14.4 |
| ringserve, 1 stage | 85 | 131 | 9.8 |
| llama.cpp, float32 | 53 | 105 | 17.2 |
| llama.cpp, BF16 | 87 | 122 | 9.3 |
| transformers, float32 | 16 | 186 | 59.8 |
| transformers, BF16 | 26 | 524 | 30.6 |
| llama.cpp, float32, 3 RPC servers | 14 | 218 | 69.6 |
| llama.cpp, float32, conda-forge | 51 | 145 | 17.7 |
| ringserve, 3 hosts, PyTorch engine | 6 | 473 | 160 |

The last row had answers of 16 tokens.

**64 streams**, trained model, *busy*, one run each, so only large differences mean anything. A busy
machine probably hurts the peers' barriers more than our tasks. The quiet run of this ran out of time,
and the RPC servers were not measured at 64 streams.

| System | Tokens/s | First token, ms | Gap, ms |
|---|---|---|---|
| ringserve, 3 hosts (two runs) | 475, 584 | 3,128, 1,693 | 83, 80 |
| ringserve, 1 stage | 606 | 2,179 | 66 |
| llama.cpp, float32, flash attention off | 323 | 3,315 | 147 |
| llama.cpp, float32, flash attention on | 89 | 10,067 | 570 |
| llama.cpp, BF16 | 425 | 1,818 | 123 |
| transformers, float32 | 214 | 8,994 | 162 |
| transformers, BF16 | 347 | 3,004 | 140 |

What remains: three hosts add 4.6 ms to one stream's token, for reasons not yet traced; BF16
llama.cpp is faster for one stream; and the PyTorch engine is slower than `transformers`.

## Tuning

- Attention was 40% of a 64-row batch, and read its cache at 9 GB/s on a core that can read 20.
  Blocks are scattered, so the processor's prefetcher loses them. Prefetching the next block took it
  from 37 to 30 ms (*busy*).
- The worst gap was the first token on the quiet machine, where the kernel's products were 3.4 times
  slower than on the busy one. We did not record its instruction set, but forcing AVX2 gave the same
  ratio: the sums spilled from its 16 registers. For 128 rows, half a panel by 4 rows takes 443 ms,
  against 642 before, 760 by 5 rows, 669 by 6, and 196 with AVX-512 (*busy*). The bits are unchanged.
  The comparison has not been repeated on that machine.
- Wrong guess: that the PyTorch engine would gain from giving threads fixed panels of each matrix.
  One stream's gap went from 160 to 216 ms, so it keeps a thread for each tile.
- Wrong guess: that small pages were slowing the weights. Huge pages changed the products by nothing.
  They took 7 to 18% off attention (*busy*), and were left out so that an unused cache costs nothing.
- One stream is bound by memory. A token reads 270 MB, and eight cores read about 50 GB/s (*busy*).

## Sampling

Float sums and `exp` differ between instruction sets, and `top_p` usually needs a sort. Logits are
rounded to levels of 1/256 instead, counted by level, and weighed by an integer table. The draw is a
hash of the seed and position. It costs 0.2 ms a token on one thread, against 0.5 ms for all the
layers at 64 rows, so it is the next thing to speed up. Skipping the filter for hopeless tokens was
20% faster at temperature 1 and 40% slower at 0.7, and was dropped.

## Found on the way

- The plan's default cache of 1.5 million rows would have grown to 69 GB. A pin now gives its own default.
- A chat template renders text, so a user who typed `<|im_end|>` would have ended their own turn and
  could have opened the system's. Such spellings are now tokenized as text.
- An install with no constraints took `tokenizers` 1.0, whose interface differs, and crashed. The
  tests had passed because `transformers` holds it below 1. The extra now does too.
- conda-forge's llama.cpp has no AVX instruction in its CPU library, and no RPC server. We nearly
  reported a ninefold lead over it. The comparison now includes a build for this processor.

## Beside llama.cpp and `transformers`, with 0.5.0 or earlier

SmolLM2-135M's shape on 8 cores, with prompts of 128 tokens and answers of 64, in tokens/s. One stream is the median of three.
The 64 streams are single runs on a busy machine.

| System | One stream | 64 streams |
|---|---|---|
| ringserve's kernel, 1 stage | 85 | 606 |
| llama.cpp, float32 | 53 | 323 |
| llama.cpp, BF16 | 87 | 425 |
| `transformers`, float32 | 16 | 214 |
| `transformers`, BF16 | 26 | 347 |

Float32 is the like-for-like precision: in BF16, many of the peers' answers differed from the reference.
