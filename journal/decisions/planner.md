# One planner over stages and links

The problem: on shaped hosts, 0.4.0's schedule lost a third of its goodput at 10 Gbit/s and half at 2.5. It
modelled only the stages, had two patterns with a switch between them, and gave the better one up as soon
as a link was slower than a stage. It had 63 named constants. This entry overturns the design of
[schedule.md](schedule.md) and [schedule-reloads.md](schedule-reloads.md), whose code is in
`experiments/two_pattern_schedule/`. Their measurements still hold for that code.

Three tools were used. A quick model (4 s a run, not kept, since it fitted only the first drafts) had
simplified sessions. `experiments/schedule_cores.py` (25 s a run) runs the product's own cores on a model of
stages and links. Real runs were on shaped hosts in 8-core virtual machines. Rates in the tables of options
are nominal, and the offered load is about 6% lower. With four seeds, a difference under a point and a half
means little.

## The roofline

A stage takes 8 ms a step and 40 µs a row, and a row of 16,440 bytes takes a link 13.7, 55 or 137 µs. A
microbatch must pass 12 stages and 5 links in 199 ms. Chat brings 2.1 prefill rows for each token, and needs
two prefill steps a round at 10 Gbit/s for a prompt to get round in time.

| Links | A row's trip, µs | Rows in a microbatch, free hops | Bound by | Tokens/s, even arrivals | With a fifth of prefill's room kept for bursts |
|---|---|---|---|---|---|
| Free | 480 | 214 | Stages | 5,700 | 5,160 |
| 10 Gbit/s | 548 | 187 | Stages | 5,510 | 5,010 |
| 2.5 Gbit/s | 755 | 136 | Stages, with three prefill steps | 4,810 | 4,410 |
| 1 Gbit/s | 1,165 | 88 | The wire | 2,350 | 2,070 |

These count a fraction of a microbatch as a fraction. The last, partly filled one costs half a fixed cost on
average, 2%, and a reload has two of them. A millisecond on each trip costs about 0.25% of the goodput, and a
millisecond in which stages stand idle each round 0.55%.

Where a round went at 10 Gbit/s on a quiet virtual machine, with 125 rows in a microbatch (means of 229 rounds):

| | ms a round |
|---|---|
| 12 steps | 156.0 |
| 5 wires | 8.6 |
| 5 crossings, beyond the wire: the last record's decryption and a wake-up | 2.5 |
| 6 hand-overs within a host | 1.0 |
| Stages that overslept | 0.8 |
| The way back to the head, its work, and its wait for the round to close up | 5.0 |
| **The period** | **174** |
| Idle at a stage between microbatches | 3.0 at the first, 4.4 at the last |
| Idle before the round's first microbatch, since a forecast must not be late | 5 |

On a machine whose cores others were using, the three last rows doubled or tripled. That, and not the
policy, is what separates one run from the next.

## The design

- **One knob.** A round's period fixes the microbatch's rows, and so their number, and so what is left for
  prefill on the slowest stage and link. The planner bisects for the shortest period that leaves enough. A
  spread ring and a convoy are its two ends, so there is nothing to switch between.
- **The ring is its own clock.** 0.4.0 had a timetable at the head, and each hop rewrote a forecast in the
  header. After a stall that forecast was early for a whole further round. Now a stage counts the period from
  when it saw the round's first microbatch, and the header never changes.
- **The margin comes from the streams' deadlines**: what the 2% that are furthest behind need to catch up in 20
  rounds. With the tenth percentile, 4.1% of answers missed the mean gap by a hair at 5,200; with the second, 0.6%.

## What each rule gains

Each line changes one thing, against the line's own baseline.

| Change | Case | Without | With |
|---|---|---|---|
| Idle time (the overhead's unforecast part) is taken off prefill's room | Quick model, links of 100 µs and 1.5 ms of jitter, 1,700 | 62.4% | 99.6% |
| | Noisy hosts, 4,700 | 92.8% | 97.8% |
| Short steps while a round is overdue | Stages of 1.6 ms and 96 µs, 2,500 | 20.4% | 100% |
| Three quarters of prefill's room is kept, not a fifth of what is spare | First token at 500 tokens/s | 861 ms | about 270 ms |
| No prompts ride in microbatches, unless no step fits | Through a reload, 4,800 | 97.0% | 98.2% |
| Prefill is cut finer only by the square of the spare share | Cores, 5,100 (measured with a share of 0.2 for 0.5) | 95.6% | 98.4% |
| Prefill's measured delay is added to its transit | Cores, a passing overload, short prompts late | 525 of 840 | 221 |
| Rows in flight count as demand | Cores, two generations from idle, late | 119 of 640 | 17 |
| Among generations, a stage runs the fullest queue and not the one that reached it first | Cores, through a reload, 4,650 | 91.5% | 93.5% |
| ... but before that, the one that left the head in an earlier round. Real runs had shown a small generation passed over at every stage | Cores, through a reload, 4,600 | 97.2% | 98.4% |
| Streams do not skip a round to save a needed microbatch | Cores, through a reload, answers with a slow mean gap | 3.8% | 0.9% |
| A round's empty seats taper its microbatches, so that each catches up with the one before | Cores, 0.3 ms of jitter, 5,000; through a reload, 4,650 | 97.3%; 89.9% | 98.1%; 92.4% |
| Steps are announced 3.5 ms ahead, not 2 (the product has 3) | Real, 16 machines, a trip's overhead against the mean of four variants | 1.10 ± 0.05 | 0.86 ± 0.09 |
| An agent and its children take time slices of 0.3 ms, not the kernel's 3 | Real, 13 machines, the same measure against the mean of three variants. Short slices for stages and event loops alone gave 0.91 ± 0.06 | 1.13 ± 0.06 | 0.97 ± 0.07 |
| Steps stop at 16 times their fixed cost, and start short on a ring with no streams | Cores, 2-token answers beside one huge prompt, rows/s of 2,000 | 1,230 | about 1,850 |

## What gained nothing

All within a point, on the cores' model at 4,950 steady and 4,650 through a reload, eight seeds
(`experiments/planner_flat_knobs.patch`):

- Forecasting by the lower quartile, the median or the 70th percentile of recent trips.
- Keeping a prefill step whole from stage to stage, also when it overran the forecast by 3 ms. By 6 ms it lost 2 points.
- Letting the generation that can fill a step go first.
- Leaving 4 ms of each gap unused at the head. It lost 1.6 points.
- Prefill batches of 32, 40 or 100 rows in place of 64.
- Closing a round up ahead of time, by 0.7 of the usual wait. On real processes it was worse: in 8 of 11 pairs of runs
  on one machine each, a round's overhead was larger with it.
- On real processes, napping for the last millisecond before a ready flag in place of the last quarter, and larger
  prefill batches.
- Taking the longest round whenever prefill is delayed, or two generations run. It lost up to 2 points, since streams
  then build no lead.
- Headroom over the recent rate, a slower or quicker memory, and a reserve in streams that skip.

Short prompts riding in the last microbatch while a queue stands gained nothing either (93.6% against 94.0%), nor did
fourteen more changes of one constant each. A third prefill step a round (`TRANSIT_SHARE` 0.6) lost 9 points through a reload. A window of one period less in the
ring lost 2.

## Wrong guesses

- **That a quick round is free.** The first plan spent all spare time on small microbatches. Prefill stands still
  while decode runs, so first tokens at light load took four times as long as in 0.4.0. They still take 270 ms
  against 200, while the gap is about the same.
- **That measured overhead is an input.** It is also an output. On a model whose stages ignored forecasts, long
  prefill steps held decode up, the overhead put the target out of reach, the period and the steps grew, and so on
  to periods of 8 s. The longest step is now set by the costs alone.
- **That a wait for rows is a stage's hand-over.** Decode steps are given out early and wait at a ready flag. That
  made the slowest stage look 0.7 ms slower a step, and the head left 5 ms of each round unused.
- **That skipping is a buffer for bursts.** It spends the lead that the next stall needs.
- **That a plan may stand for its whole round.** In a fleet on busy machines, a ring three times gave its streams nothing
  for 10 to 75 s while prefill went on. On the model, 6 s in which every stage was 18 times slower gave a round of 21 s,
  which outlived the spell by 12 s. A round past its target now ends when the costs have halved, or when no prefill is
  left to time them. Over 66 such spells, the worst wait after one fell from 12.4 to 3.0 s, and refusals from 2,246 to
  1,312. The fleet was not run again, so that this was its cause is an inference.
- **That a round's streams are those it was planned for.** A round that was planned for two streams had one row in a
  microbatch. 290 first tokens came back during it, and it served them all, one a step, for 14 s. A fault test caught
  that once. A round now ends at twice its planned microbatches and two more, which took the model's case from 10.3 to 0.7 s.
- Every wake-up cleared the slot's timer, so that replaced timers each set another. The simulator hung on it.

## Overload: targets or throughput

0.4.0 stretched the gap under any lasting overload, to 78% of the possible rows with no request good. The planner
keeps the targets on a healthy ring, which then runs about 63% of the possible rows, nearly all for good requests.
85% would need a gap near 400 ms and more streams than the cache holds, and would make a small tenant beside a flood
miss too. So that target is missed on purpose. With a slow stage, or a ring too deep for its target, there is little
to keep, and the period grows while most work is being refused.
