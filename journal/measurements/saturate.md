# Why `saturate` is not twice Ray

> Partly overturned: its figures are of loopback; [links](../decisions/links.md) has shaped hosts.

**The problem.** With no compute delay, 800 closed loops get about 20,000 tokens/s, or 100,000 rows/s.
Ray's graph gets 17,500, so the target is 35,000. By Little's law that is a lap of 22 ms, with 4,000
rows in the ring. The target was missed, and this page has every attempt.

Figures are from two 32-core virtual machines. The benchmark machine ran nothing else, and has three
runs of each variant. The development machine had other work on half its cores, and the same code
gave 16,000 to 25,000 there within an hour, so only paired runs count.

## Where a lap goes

| Benchmark machine, cars of 260 rows | ms a lap | Each |
|---|---|---|
| 12 stages running | 12.3 | 1.0 ms, of which about 0.2 is Python and numpy |
| 5 links | 10.5 | 2.1 ms |
| 11 hand-overs through an agent | 5.5 | 0.5 ms: two wake-ups |
| The head: its queue, the way back, and the next table | 11 | |

| CPU a row (`perf`, development machine) | µs |
|---|---|
| The interpreter, in all processes | 37 |
| The kernel, apart from copying: TCP, wake-ups and switches | 32 |
| The stand-in's arithmetic | 24 |
| Copying out of five sockets | 11 |
| numpy, TLS, MessagePack and the rest | 16 |

Rows alone thus take 50 to 80 µs each to go round, by machine. A lap of 22 ms therefore needs cars of
about 170 rows, a thousand of them a second, with fixed costs under half of today's.

A row's pass costs 2.3 to 3.3 µs in a stage, and 0.8 µs when one core streams its own memory. A link
costs 3.0 µs a row alone, and 4 to 8 in the ring. The likely cause of both is that another core has just
written the row. Plain bandwidth is not it: 16 cores stream 7.8 million rows a second, and the ring
makes 1.7 million passes.

## Attempts

| Aimed at | Attempt | Tokens/s | Kept |
|---|---|---|---|
| Links | Lent huge pages ([running ahead](../decisions/running-ahead.md)) | From 17,000 to 20,000 | Yes |
| | Unix sockets, one link alone | 2.4 µs a row with a 4 MiB buffer, but 6.9 with the default one; TCP takes 3.0 | No |
| Turns | At most 14 cars in place of 24, so that they are larger | Better in 7 of 8 pairs, by 6% on average, on 7% less CPU a row | Yes |
| | Cars of up to four times the size | 17,500 in ten runs, against 23,000 just before. Small cars probably queue behind large ones | No |
| The head's Python | The head's and agent's cores compiled by mypyc | 20,500 against 20,000; with lanes apart, 19,100 to 22,300 against 18,400 to 23,600 | No |
| Rows' memory | Three other patterns of prefetching, and none | 16,400 to 18,100 against 17,600 and 18,500 | No |
| | Both stages of a host on one core, also with its receiver | 16,000 to 16,400 against 18,700. Stages ran faster, and waited longer | No |
| | Transforming rows in place | A third faster for one layer alone, and 40% slower for 96 | No |

On the benchmark machine, before the change to 14 cars:

| Variant | Tokens/s | CPU a row, µs |
|---|---|---|
| As shipped | 18,900, 20,100, 20,400 | 117 to 126 |
| Every stage and link thread on a core of its own | 19,400, 20,900, 21,200 | 116 to 122 |
| Notices for short turns too | 19,800, 20,800, 21,500 | 125 to 132 |
| Stores that bypass the cache | 19,000, 19,400, 20,200 | 135 to 140 |
| Lanes apart: 6 cars of streams, and prompts in bulk turns of 512 rows | 18,600, 19,400, 19,700 | 112 to 118 |
| ... with the stores | 17,200, 17,800, 18,800 | 118 to 126 |
| ... pinned | 19,900, 19,900, 19,900 | 113 to 114 |
| ... with notices | 19,800, 20,000, 20,200 | 123 to 125 |
| ... with all three, and 8 cars | 19,200, 20,000, 20,500 | 131 to 137 |

`experiments/` has the code, in `lanes_apart.patch`, `kernel_in_place.patch`, `kernel_prefetch.patch` and
`saturate_variants.patch`.

## What to try next

Every variant that shortened one wait lengthened another, and the links' queues grew first. So the next
attempt should take on links and hand-overs together: several sockets for a link on one machine, and a
native relay that carries out orders given ahead, with three wake-ups on a host in place of seven.
Ray's rows cross no socket. Sharing memory between agents would match that, but separate machines
could not have the gain, so it was not built.

## Wrong guesses

- **That the head was the bottleneck.** Its loop is 80% busy, and half a lap was spent queueing there.
  Compiling it changed nothing, and with fewer cars the queue just moved to the links.
- That a car of streams would be quick once prompts had their own lane. It waits behind bulk at every
  stage. The first trials of this also starved prompts, with a window of 4,096 rows; 16,384 was no faster.
- That halted cores were the cost. Idle-priority spinners on every core gained 8% in one pair of runs.
- That the system put a link's two ends on one core. A receiver did see a header only as the write
  ended, but pinning them apart gained 4%.
