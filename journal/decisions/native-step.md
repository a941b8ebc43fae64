# A stage's step: Python decides, and C makes the passes

## The problem

`perf` on a chat run put 169 of a row's 435 µs of CPU time in the 12 stages: 89 in Python and numpy, 42 in
arithmetic, 26 in checksums and 12 in wake-ups. A step made dozens of small numpy calls, on caches that its 10 ms
of sleep had emptied. It also went over its rows three times: to check them, to run them and to sum them.

**The roofline.** A row must reach the core and be written once. After a sleep, a bare XOR of rows that another core
wrote takes 1.25 to 1.4 µs a row. Eight layers take 2.3 with all their weights in the first-level cache, which they
do not fit. The two overlap, so 12 stages need at least 28 µs a row, and their wake-ups. The aim was 60 to 70.

## The design

The core still makes every decision, and calls one C function for each pass. Each function replaced its Python.

| Pass | Before, µs | After |
|---|---|---|
| Listing the blocks of 70 streams | 33, 33, 23 | 4.8, 4.7, 3.3 |
| Their positions and stamps | 19, 19, 14 | 1.3, 1.2, 1.0 |
| Checking, summing and sealing them | 67, 68, 45 | 29, 29, 17 |
| Their usage record | 6.8, 6.9, 4.6 | 1.2, 1.2, 0.8 |
| One row through 8 layers, with both checksums | 4.4, 4.1 | 2.85, 2.8 |
| The same with 1 layer | 2.5 | 1.1 |

The first four are medians in a warm loop. The last two are means, after 8 ms of sleep, on rows from another core.

**A checksum for each row.** A batch had one, of 24 bits, over its table and rows. Now the table has its own, which
the head's agent takes once, and each entry has its row's. So the stand-in's kernel sums a row in its first layer's
pass and in its last XOR, and the row comes into the cache once. That took [a checksum that folds into a
kernel](checks-in-the-pass.md). An entry grew from 120 bytes to 128. Other back ends' rows are summed by the stage.

## What it gained

Each pair differs only by this change. Runs alternated, and no answer was wrong.

| | Before | After |
|---|---|---|
| `saturate` on 32 idle cores, 12 s: tokens/s | 8,760, 8,028, 8,253 | 9,874, 10,220, 9,932 |
| Its stages' CPU, µs a row | 109, 104, 110 | 38, 38, 39 |
| All its CPU | 247, 241, 252 | 168, 168, 176 |
| Its median first token, s | 0.43, 0.50, 0.39 | 1.3, 1.3, 1.8 |
| Its median gap, ms | 88, 95, 91 | 59, 60, 53 |
| 6 Tessaly stages on 3 cores, 7,900 rows/s in closed loops: stages' CPU, µs a row | 70, 70, 74 | 38, 37, 40 |
| chat on shaped hosts, 32 idle cores, `--rate 4300`: stages' cores | 2.00, 1.87, 1.86 | 1.12, 1.09, 1.13 |

- Twelve Tessaly stages would take 73 to 79 µs a row by the closed loops. Chat's ratio, applied to 169, gives about 100.
  With native flags too, one traced chat run at 2.5 Gbit/s took 81. **All miss the aim.**
- "Before" is somewhat flattering to this change. It had just put the cache behind the back end, with block sums in
  plain Python: 194 µs for those 70 streams.
- In `saturate` the stages were then 16% busy, and one thread of each link took a whole core. Requests waited
  for the links at the head, which is probably why first tokens came later. The slowest took 9.7 s, against 1.0 before.
- The chat runs were cut off before their answers ended, so their rows were not counted, and only cores compare.

**What is left.** In those chat runs a stage spent 56% of its time in the layers, 22% in Python, 13% in the
kernel and 2% in numpy. No line of the step's Python had over 2% of py-spy's samples. The layers are slower there than
in any small test. Rows that cross between the processor's dies probably explain it: a bare XOR took up to 2.8 µs a
row between some pairs of cores. I could not pin a virtual machine's cores to prove that.

## What was not chosen

| Design | Why not |
|---|---|
| The whole step as one C call, as in the first prototype | It ties the stage to the stand-in, and hides the safeguards from the tests that take them out. All the calls about blocks are now 7% of py-spy's samples |
| xxHash's header in C | Every installation would need a system package. Blocks still use XXH3, which C calls through the Python library, at about 0.2 µs a block |
| The stand-in's sampling in C | Only a third of the rows need it, in one stage of 12. Not tried |

These variants of the layers were timed in turn, on 100 rows after a sleep. The patches are `experiments/step_*.patch`.
Another process was taking much memory at the time, so read only the ratios.

| Variant | µs a row |
|---|---|
| As chosen: in place, claiming the next row over four passes | 2.77 |
| No claims (in a run where the chosen one took 2.85) | 3.52 |
| Claims for reading only, or into the second-level cache (that run too) | 2.85, 3.04 |
| Claims spread over eight passes | 2.65 |
| Weights prefetched, or prefetched past the cache | 2.73, 2.64 |
| Every other one of the last four layers backwards | 2.82 |
| Every other one of those computed twice, and not stored | 2.76 |

None gains over 5%, so the simplest stays.

## Wrong guesses

- My first fused kernel was no faster than the three passes. Its prefetch had a memory operand, so GCC kept the
  loop's sums on the stack. I first blamed aliasing, and then the loop's shape.
- The test that reads a record "between any two instructions" still passed, but it traces Python, and saw nothing
  of the C. Writing the mark before the entry did not fail it. A second test now steps the writer with `ptrace`.
- The first sanitizer run passed without running any C. Its module could not be loaded, and numpy stood in for it.
  Deleting that fallback showed it.
