# Late prompts get what the others leave

The problem: past the knee, prompts that were already late took up to half of the prefill, and made the others late
too. 800 closed loops were refused thousands of times. Preemption rested on five flags that three classes set and read.
This entry overturns the order and the limits of [admission.md](admission.md). Its replay steps still hold.

All figures are **simulated** (`experiments/quick_ring.py`, means of seeds 1 to 3, which the tuning also used). None was
confirmed on real processes. Slow hops take 1.0 ms, as measured, and quick ones 0.4. Seeds differ by several points.

## Before and after

| Through a reload, unless it says steady | Good before | After | Refused before; after |
|---|---|---|---|
| Chat, 4,620 offered, slow hops | 91.4% | 94.4% | 100; 0 |
| ... prompts under 500 tokens; over 2,000 | 91.7; 89.0% | 94.8; 94.0% | |
| Chat, 5,490 offered, quick hops: good tokens/s | 4,280 | 4,330 | 1,375; 889 |
| ... prompts under 500 tokens; over 2,000 | 75.6; 82.5% | 79.5; 76.1% | |
| ... the worst 10 s | 44% | 16% | |
| Steady chat, 7,700 offered: good tokens/s | 4,754 | 4,761 | 3,967; 4,017 |
| Chat at 2.5 Gbit/s, 3,700 offered, quick hops | 99.7% | 99.8% | 0; 0 |
| The Mooncake trace at a quarter of its speed | 72.6% | 96.2% | 0; 0 |
| The Azure code trace | 82.5% | 80.2% | 0; 25 |
| 800 closed loops that retry after 50 ms | | 90.7%, 3,400 tokens/s | 347,000; 0 |

The price is the tail. The first token's p99 went from 9 to 18 s in the first case, and to 42 s in the second and the last.

## The rule, and what was kept beside it

A queue of B seconds that never clears, whose prompts may wait W, makes B / W of all prompts late. Closed loops keep B at
3 to 7 s for ever. So the limit `queue_s` is on B, and W is four times that. A limit of `queue_s` on W would refuse them.

- **We guessed that no test for growth was needed.** An open overload then fills the whole queue before it is refused. At 5,440
  offered that gave 4,200 good tokens/s, with the margin below. Watching the tenant's sessions, without that margin, gave 4,410.
- Timing that growth from the first late prompt refused closed loops that were still starting. It is now timed from when the
  queue becomes long. With that, and with an overloaded queue read before new prompts pass it, the figure is 4,330.
- A margin of half a round on each promise of being on time cost about a point at 4,860 offered, and was dropped.
- Bursts keep a higher limit, or 800 clients could not start together.

## Preemption

Five ranked rights replace the flags. Two things went wrong on the way. A prompt's turn preempted another of its tenant's that
was nearly read, and later one that had just had its first token. A prompt now waits for its tenant's reading to end, and an
urgent prompt has a turn once it is read.

An answer that takes longer to compute again than the longest silence cannot be preempted safely, so it is counted at its
`max_tokens`. Several shorter ones can still add up to a longer pause.

## Changes to the timetable that gained nothing

Near the knee, stages are 94 to 96% busy. Two generations cost about one more partly filled microbatch a round, and 2.7 prefill
steps for 2.0. Each line is against its own baseline. The first two come from a version of the model that held some prefill back in error.

| Change | Without | With | Code in `experiments/` |
|---|---|---|---|
| Rounds up to 15% longer while the streams are ahead of their deadlines | 92.0% | 90.3% | `planner_varying_period.patch` |
| ... and periods chosen so that microbatches are full | 92.0% | 85.0% | the same |
| Streams that are ahead skip a small last microbatch | 94.1% | 94.5% | `planner_skip_ride_fill.patch` |
| ... and a whole one under a backlog | 94.1% | 94.5% | the same |
| A generation that cannot fill a prefill step waits | 94.1% | 93.5% | the same |
| The smaller generation's prompts ride in its empty decode seats | 94.1% | 93.5% | the same |

Full microbatches saved 2.4 steps a second, but stages stood idle for 3% more of the time. The likely cause is that a changing
period reshuffles the streams, and no longer fits the prefill that is in flight. Quick hops gained 3.6 points, more than any of these.
