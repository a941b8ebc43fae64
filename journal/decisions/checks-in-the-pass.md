# Checking memory in the pass that reads it

## The problem

A decode step is little more than one read of the weights and the cache. [Hashing both after each
step](../bugs/hosts/memory-changes-under-a-stage.md) made it two, and a block that the step continued was hashed twice, copied and
compared. A step of SmolLM2-135M took 1.6 to 3 times as long as its layers. The roofline is no extra read at all: decode waits for
memory, so the vector units have time to spare. The aim was at most 10%.

## The design

- **Weights.** Each panel's checksum is stored with the weights. A product sums the words that it has loaded anyway. Only a
  task's last tile does so, which covers the earlier ones. Norms and biases are summed after their layer, and the embedding by row.
- **Keys and values.** Storing a row stores its checksum for each key head, taken from the values as they were made. So a
  block that is still filling needs no copy. Attention sums what it loads. A sequence's last row reads all that
  its others do, so it attends after them, and it alone checks. The sums add 0.8% to SmolLM2's cache.
- **Tokens and links between blocks** have a sum for each row. They are checked after sampling, which reads them.
- A block still gets an XXH3 checksum once, as it fills, since a new process or a standby has no slice to ask.

Two things changed. Damage is found when that memory is next read, so a bad row of the embedding waits until
its token comes. And the checksums of a running engine have 32 bits, not 64.

## The checksum

No library's hash can be fed from a kernel's registers. The sum also has to be the same at any vector width, and for keys that
are written by row and read by dimension. So it adds up one term for each word, keyed by the word's place.
`experiments/checksum_misses.c` flips one bit in two or four cache lines of 16 KB, as a bad line of a bus would.

| Term | Missed, 2 flips | 4 flips | The worst bit |
|---|---|---|---|
| The word | 0.52 | 0.40 | 1 |
| The word times its key, much like Fletcher's sum | 0.11 | 0.094 | 1 |
| One xor-shift, times the key | none in 32 million | 8e-4 | 1.3e-3 |
| **And a second xor-shift** | 1.2e-8 | 1.2e-8 | 1.5e-7 |

The chosen term takes 7 vector instructions. It is weaker on these patterns than an ideal 32 bits (2.3e-10), and on average
stronger than the 24 bits that a batch had (6e-8). Any change within one word is always caught.

**The first shift is 17, and was 16 in that table.** Many memory buses are 16 bits wide, so a bad line flips one bit in both
halves of a word. A shift of 16 cancelled the lower flip, and a multiplication cannot spread a top bit. In
`experiments/checksum_narrow_bus.c`, the worst such line passed in half of the bursts of two words, and in 3 of 10 of eight.
With 17, none of a million passed, for the same instructions. Some pattern always stays weak under one multiplication. It is now
bits 14 and 31 together, which share no line of any bus.

## What it costs

Twelve layers of SmolLM2-135M, on three threads of a busy machine with AVX-512. `bench/step.py` gave the times, in ms, and the same
digest of all output before and after. They were taken before the prefetch below was changed.

| Step | Before | After | Over the bare layers: 3 threads, % | 1 thread |
|---|---|---|---|---|
| 1 stream of 256 tokens | 7.5, 8.2, 9.0 | 3.3, 3.4, 4.0 | 3.2, 10.7, 6.3 | 0.9, 25.1, 5.7 |
| 1 of 2,048 | 11.8, 12.6, 12.9 | 4.0, 4.4, 4.7 | 4.4, 8.8, 1.5 | -0.4, 19.3, 3.5 |
| 4 of 256 | 10.5, 10.9, 11.6 | 4.1, 4.2, 4.3 | 2.5, 8.1, -1.6 | 1.4, 21.4, 4.8 |
| 16 of 256 | 23.3, 23.5, 24.4 | 7.8, 8.2, 8.5 | 3.5, 7.8, 1.4 | 3.0, 9.5, 4.5 |
| 64 of 64 | 45.2, 45.4, 46.9 | 19.7, 19.8, 21.8 | 1.5, 4.2, 2.6 | 2.8, 4.0, 2.9 |
| A prompt of 256 | 68.5, 71.4, 72.5 | 60.7, 61.1, 70.4 | 2.1, 2.1, 2.4 | 2.6, 2.7, 2.8 |

Separate processes varied by more than the cost. So for the last two columns, `experiments/checks_in_turn.py` alternates a
whole step with the bare layers of a kernel that has no checksum. **Their medians are 2 to 6%.** One run on one thread gave up to 25%.
The two stages have different pages, which may explain it.

- **The sums were not quite free.** At first the medians for one short stream were 11 and 12%. More instructions for each line
  leave the processor less room to run ahead. Prefetching 4 KB ahead instead of 2 won that back. 8 KB was quicker still on one thread, and slower on three.
- **With AVX2 alone, one stream on one thread misses the aim,** at 27% over the old bare layers. Sixteen streams pay 7%, and three
  threads 5 to 9%. That is one run, with the kernel built for AVX2 on the same processor.

## What was not chosen

| Design | Why not |
|---|---|
| XXH3 of each panel just after its product, while it is in the cache | Not built. The library hashes 38 GB/s there, and a thread reads weights at about 24, so it would add over half |
| A check in every row's attention | Not built. A prompt's attention would take 7 more instructions for every 3 |
| The same for the PyTorch engine | Its kernels are not ours. It keeps the checks after the step, as plug-ins do |
