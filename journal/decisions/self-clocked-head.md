# A self-clocked head, and one queue

The problem: with hosts stopped for 9% of the time, a reload was 53% good. Stages sized prefill by a forecast that was a round old,
and a wrong hop time could lock a ring at a third of its capacity. Choosing a step's rows took a planner, a timetable, rounds,
throttling and a dozen predicates, each an exception to another. This entry replaces [the planner](planner.md), and builds on
[pauses](pauses.md).

## The design

- A microbatch leaves when it is back. Its measured trip is the level, and the stages' costs give only the slope. So no estimate
  can lock itself in. Prefill's measured trip, over what the costs explain, sizes its steps.
- All generations share one queue, one virtual time for each tenant, and one door. `Shares.meet`, `Generations` and most of a `Claim` went.
- One division of time by weight sets each tenant's `speed`. It replaces throttling, riding, urgency and their exceptions.
- Late prompts get what is left, until they need half of their tenant's prefill to start by 3.5 times `queue_s`.

## Figures

All are **simulated** (`bench/simulated_reload.py` with `measured` hops), one run a cell, unless they say otherwise. Seeds differ
by ten points and reruns with another constant by two, so small differences mean little. "Before" is 0.11.0, which schedules as `c4cf386d` does.

| Good, % | Seed | Offered | Before | After |
|---|---|---|---|---|
| A reload on 80 GB, stalled for 9% | 1 | 3,680 | 67.5 | 93.6 |
| | 2 | 3,910 | 62.9 | 82.3 |
| The same, stalled for 15% | 1 | 3,280 | 36.5 | 52.5 (a) |
| | 2 | 3,600 | 34.2 | 71.8 |
| The same, quiet | 1 | 4,290 | 95.8 | 95.1 (a) |
| | 2 | 4,530 | 84.8 | 85.8 (a) |
| Steady, all hosts stopped together for 200 ms, 9% of the time | 2 | 2,990 | 99.2 | 98.5 |
| Steady at 1 Gbit/s | 2 | 1,940 | | 99.5 |
| 60 agents through a reload | 2 | | 99.7 | 99.4, in 286 s for 220 |
| One stage five times slower: tokens/s of the answers taken, none good | 1 | 2,400 | 1,324 | **1,156** |
| Three times capacity: good tokens/s | 1 | 14,300 | about 3,850 | 4,246 |

(a) Before the last corrections below. The overload's "before" scored 300 s, and its "after" 120 s.

The stalled ring now runs at its capacity: it reads about 8,300 rows of prefill a second, and seed 2 asks for 8,500 to 9,500. What is left is that
late prompts are served within the busy spell, and make others late, during the minute that the door takes to see the growth. Refusing them at once would give
about 91% by that arithmetic, but would also refuse a pool of clients that is still starting.

**A quiet ring gains nothing,** as the study foresaw: its knee stays near 4,300, where the target was 4,400. With each host stopped
for 200 ms on its own, 9% of the time, nothing was good at 2,000: six such hosts add about 60 ms to a trip of 105.

**The slow stage loses 13%,** though it runs about 88% of its rows. Stretching the targets 8 times, for 5, gave 1,204. The cause of the rest is not known.

There is **one run on real processes**, and it is spoilt: all 32 virtual cores were busy, with 5 to 7% stolen, most of it early.

| A whole reload on 80 GB (real) | Offered | Good, % | Good tokens/s | By prompt size, % | CPU a row, µs |
|---|---|---|---|---|---|
| `c4cf386d`, stalled for 9% | 4,036 | 25.2 | 1,032 | 26, 24, 27, 35 | 496 |
| This head, stalled for 9% | 3,960 | 45.7 | 1,611 | 44, 45, 49, 46 | 457 |
| This head, quiet | 4,594 | 70.2 | 3,245 | 69, 68, 76, 72 | 415 |

No answer was wrong. That run had the first fault below, which shows as its 1,014 missed mean gaps.

**An open doubt.** Two more real runs, in slowed time and both disturbed by other work, had long gaps: a median of 183 ms on one ring at under half load,
where `c4cf386d` had 153, and 237 ms on 32 rings at 3,200. The first is partly by design: decode takes over a quarter of the ring (`EASY_DECODE`) only to meet its
target, so streams hold little slack. Repeat them on an idle machine before trusting any figure here. [One ring has since been measured](../measurements/ring-0.12.0.md) on one.

## What each part gives

On the stalled reload, seed 1. Each pair differs in one thing.

| Change | Without | With | Kept |
|---|---|---|---|
| The first whole version, against 0.11.0 | 67.5 | 85.2 | Yes |
| Trips timed against the largest step of any generation, and less caution in the rate of prefill | 85.2 | 90.0 | Yes |
| Streams that are ahead sit out to save a microbatch ([patch](../experiments/streams_ahead_sit_out.patch)) | 90.0; 94.0 | 88.7; 92.2 | No |
| Decode uses a fifth of prefill's room while no prompt queues | 91.1 | 88.7 | No |
| Late prompts go first whenever the door is shut | 90.1 | 88.7 | Only for a long queue |
| A window of 1.0 or 1.4 trips of prefill, for 1.2 | 88.7; 92.2 | 83.7; 90.8 | No |
| Prefill aims at 0.68 or 0.56 of the first token's target, for 0.62 | 88.7; 92.2 | 86.3; 91.5 | No |
| A period of 0.96 of the target under a queue, for 0.985 | 92.2 | 89.4 | No |
| A margin of 0.1 s, for 0.2 | 92.2 | 91.4 | No |
| The period lengthens only at 0.3 s of queue, for 0.1 | 92.2 | 93.5 | 0.2 s |

A prompt that waits for another's blocks takes 20 prompts with one opening of 6,000 tokens to under 1.1 times its rows, with no
refusal (`tests/head/test_lending.py`). Before, that scene cost 9.5 times on real processes.

## What went wrong

- **A begun prompt must not slow streams for its own deadline.** As the deadline neared, its need grew without bound. That slowed its tenant, which
  made every stream miss and shut new prompts out. This was the study's loss at 15%. Streams now give way only for the longest silence.
- **A shut door that let later turns queue for 2 s made them all late.** They now get 0.56 s, which is what a first token can spare.
- **Empty answers counted as turns.** Clients that went on after a refusal got a later turn's priority with no cache, and the overload gave
  3,543 good tokens/s. With an empty message no longer an answer, it gave 4,398.
- **Clipping a trip at 1.25 times the usual hid long stalls.** At 200 ms that gave 93.9% good, and 2.2 times gave 98.5.
- Three stalls in a row make one stage look twice as slow, and one heartbeat then cut the ring's room for prefill to a tenth. Costs far above their
  recent median are ignored.
- Many replays in the prefill lane were 4% slower, since their streams needed microbatches of their own. They lead in the decode lane again.
- A new head that had not ticked yet took fresh replays for long silent ones, and refused a prompt. A fault test found it.
- A late prompt that stepped back as soon as it began left a whole queue half read. Only long ones do.

## The door still reopens

We wanted no timed reopening. But a fixed pool of clients that retries looks exactly like an overload until it is let in. Two designs without it were
thought through, and not built. One parks `queue_s` of late prompts and refuses them after 36 s if refusals go on. It needs no probe, but over half of
the refusals at 1.5 times capacity would come 36 s late. The other always serves that queue, which costs about a quarter of the goodput in an overload. So the door
keeps the [old rule's](overloads-end.md) three ways to open, with two states in place of its sliding patience.

It does not shut on a long queue that shrinks slowly, as after two losses near capacity. First tokens were then 43% late two minutes on, and under 5% with
other constants, when chance shut the door. A shrinking count of sessions also rules out a fixed pool, so that could be a fourth sign. It was not tried.

## Size

The package went from 8,137 lines to about 7,300, against a goal of 6,200. Its scheduling and admission went from about 2,600 to 1,650. The rest is the
caches, choices, mirrors and held streams, which this change did not touch.
