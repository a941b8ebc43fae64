# The schedule

> Partly overturned: [planner](planner.md) replaced its design.

The problem: carry as much chat as possible on one Tessaly ring (12 stages, each 8 ms a turn plus
40 µs a row) with a mean gap of 200 ms and a first token within 2 s. Equal batches pay the fixed cost
twelve times a trip, which is half of every stage's time.

[A later page](schedule-reloads.md) has reloads, bursts and slow links, and revises the rules on riders,
spared cars and late prompts.

Three tools, all in `experiments/`:

| Tool | What it is |
|---|---|
| `schedule_study.py` | A prototype with every option as a knob. It holds the losers |
| `schedule_cores.py` | The product's own agent cores on a model of stages and links, with jitter and a different clock on each host |
| `schedule_trace/run` | Real benchmarks, with a breakdown of where a trip's time goes |

"Offered" is the output that the scored requests asked for. After a 90 s warm-up it is about 6% under
the nominal `--rate`, because later turns of conversations are still building up.

## The upper bound

A stream's row must pass 12 turns in 200 ms, so its turns hold at most about 200 rows, and it costs
each stage 0.04 + 8/200 = 0.08 ms. A prompt's row may travel in turns of thousands, and costs 0.042.
A token of the chat mix brings 2.1 new prompt rows. That gives **5,950 tokens/s** for any schedule,
with free links and perfectly even arrivals. One bulk turn a period would make the first token take
2.6 s, so two are needed: 5,560. Random arrivals must then fit in the 0.6 s that is left of the first
token's allowance, which costs about a tenth more.

Every millisecond that a trip loses to links and wake-ups takes two rows out of each car, or about
25 tokens/s. That turned out to matter more than any choice of policy.

## Options, in the prototype

Simulated, nominal 5,000 tokens/s, mean of 8 seeds. This is deliberately past the knee. Rows marked *
include a seed in which the timetable collapsed (below), so they look worse than the option is.

| Option | Good |
|---|---|
| Convoy with a fixed period of 193 ms, prompts by deadline, batches of 64 rows | 78% |
| ... first come, first served* | 60% |
| ... shortest first, with ageing | 80% |
| ... a third bulk turn while the backlog is small (late prompts last) | 59% |
| ... extra cars to rescue prompts that bulk would bring in late* | 61% |
| Period of 197 ms, batches of 32 rows* | 80% |
| ... and streams with slack give up their car* | 79% |
| ... and a period of 180 ms while there is no backlog, to build that slack | **92%** |
| ... with 2.5 bulk turns a period, or 1.6* | 62%, 80% |
| ... with rescue cars | 91% |
| ... with late prompts last | 93% |
| ... with shortest first | 95% |

- Giving up a car is worth nothing until idle time is turned into slack first. Together they were the
  one large gain over the plain convoy.
- Shortest first wins by making long prompts miss, so I left it. The product goes by deadline, and a
  prompt that is late anyway steps back for a bounded time.
- Rescue cars double the cost of a row just when time is short.
- I reasoned about a purely self-clocked convoy and did not build it: a car can only fall behind the
  one before it, so holes grow. The timetable has a margin, and closes holes by delaying the next start.

## What went wrong

- **A late car never caught up**, and the head idled behind it in every period: 0% good. Now the next
  convoy is timed from its latest car.
- **Places that gave up waiting made the next convoy late too.** After 30 ms, and in some seeds after
  250, they ran full bulk turns blind, which broke the next forecast, for ever. Blind turns are now no
  larger than a car, so that one convoy loses less than the period for which places wait.
- **Prompts piled up behind the first stage.** It can cut a turn to fit, and later stages lose up to a
  batch. At nominal 5,100, batches of 96 gave 92%, of 48 gave 96%, and 96 with the head leaving 3 ms
  unused gave 96%. The product uses 64, leaves one batch unused, and counts slow rows as backlog.
- **Riders hurt under pressure.** A prompt that rides in the last car starts its answer there with no
  slack, so that car cannot be spared. Always 96.6%, never 94.3%, only without pressure 97.2%.
- **One full car slows every car behind it** in a spread ring. Spreading each prompt over several cars
  took the gap at 2,000 tokens/s from 180 to 153 ms, and the first token from 222 to 237 ms.
- **Holding the gap aim at any price.** On a very busy machine, cars shrank to 90 rows and 400 requests
  of a closed loop were refused. Hence the stretch. Its first form slowed streams until the cache was
  full (13,500 rows/s), and took one 32,000-token prompt for an overload (5.9% of streams slow).
- **A constant hop time.** With encrypted links and no compute delay, turns grew to thousands of rows
  and throughput fell to 150 to 2,000 tokens/s. With a cost per row for links it was 6,780.
- **Small cars filled the ring** when prompts were short, leaving one bulk turn a period: 94% against
  100% for equal batches. They are now limited to 60% of it.
- A fast, shallow ring rounded its bulk turns to none and divided by that. The simulated cases were
  all slow rings. A property test now tries any costs and aims.
- **Links slower than stages.** On separate machines with 65 MB/s links, chat collapsed to 155
  tokens/s and refusals took 15 s. Cars alone did not reveal the link: a convoy with few streams has
  small ones. A bulk turn that takes three times its transit now does. Simulated, the ring finds the
  link's speed in 15 s, during which some 60 accepted prompts are still refused after `queue_s`.
- **Accepted, then refused late**, when a full cache held prompts up. The estimate is now scaled by how
  fast the queue has really moved, and accepts only 80% of `queue_s`. At three times a healthy ring's
  capacity, 6% of the refusals are still late (simulated; 18% without the scaling).
- Adaptive margins (96.9% against 99.2%) and looser spacing of cars (98.6%) did not help with jitter.

## The product's cores, simulated

Hops of 0.2 ms plus 4 µs a row, 0.25 ms to hand a turn over, and jitter of 0.1 ms with rare stalls.
"Equal" is the same code with the convoy forbidden. Chat rows have 4 seeds that no tuning used, and
the others 2. They were taken as the code evolved.

| Case | Offered tokens/s | Good | Equal |
|---|---|---|---|
| chat | 3,565 | | 98.9% |
| chat | 4,535 | 100% | |
| chat | 4,789 | 99.9% | |
| chat, reload, conversations stay for 90 s | 4,012 | 99.7% | |
| chat, reload, conversations move at once | 3,994 | 87.2% | |
| Short prompts | 7,600 | 99.8% | 100% |
| Short prompts | 8,500 | 97.2% | 61.7% |
| 32,000-token prompts beside chat | 3,400 | 99.7% | 46.2% |
| Bursts of 1.8x | 3,400 | 100% | 96.9% |
| Answers of 8 tokens | 260 | 98.4% | 99.6% |
| Stages of 4 to 12 layers | 3,100 | 97.0% | 3.0% |
| A stage 5x slow | 380 | 76.7% | 56.3% |
| 2 stages, near their limit | 560 | 62.5% | 62.9% |
| 48 stages | 3,975 | 100% | 100% (the same run: it stays spread) |
| 1 ms more on each link | 4,100 | 100% | 16.9% |
| 20 µs a row on each link | 4,100 | 99.9% | 11.7% |
| `batch_ms` 1.5, `row_us` 8 | 1,500 | 99.9% | 0% |
| `batch_ms` 0.5, `row_us` 4 | 6,800 | 100% | 99.6% |
| `batch_ms` 0.2, `row_us` 12 | 2,500 | 100% | 100% (spread) |

- Light load: at 460 tokens/s the gap is 117 ms and the first token 197 ms; at 2,080, 153 and 241 ms.
- 800 closed loops with nothing to reuse: 3,640 tokens/s.
- A stage 5x slow, overloaded: 4,350 rows/s, 87% of what it allows. A healthy ring at three times its
  capacity keeps only 61% of its ceiling: streams fill the cache, so it cannot stretch far.
- 1,000 stages cannot meet the gap aim. The ring stays spread, with a gap of 1.43 s.

## Real processes

On a 32-core virtual machine that is slow to wake idle cores, otherwise quiet, with four clusters side
by side and tracing on. One run each, fresh seeds, every answer checked, no chat request failed.

| Workload | Result |
|---|---|
| chat, 4,087 offered | 94.4% good; nearly all misses are first tokens |
| chat, 4,414 offered | 80.0% good |
| chat through a reload, 3,675 offered | 84.2% good |
| 800 closed loops | 2,923 tokens/s after 20 s of warm-up, 3,116 after 50 s; none refused |
| One stream | 106 to 110 ms a token |
| A stage 5x slow, 3,571 offered | 4,446 rows/s, 89% of what it allows; slowest refusal 16 ms |

On a busy machine, a host killed among 4 rings at 8,400 offered lost no stream, and the p99 longest gap
of the interrupted ones was 6.4 s. The other mixes were compared on real processes only
[later](#other-mixes-against-equal-batches).

**The targets of 4,500 steady and 4,000 through a reload are missed there.** Of the 100 ms that a trip
has for rows, the model loses about 10 and the real ring 32:

| Loss on each trip | ms |
|---|---|
| Five links at 2.1 ms, the way back to the head, and waits behind bulk | 16 |
| Handing 12 turns to stages and back: two wake-ups and cache-cold Python, 0.8 ms each | 9.5 |
| The convoy's last car falling behind | 4 |
| Oversleep | 2 |

So cars hold 140 rows instead of 185. With hops, handover and jitter raised to about these values, the
model gives 98.6% at 4,244 offered and 88% at 4,344, so it is still some 200 tokens/s too kind.

Attempts at this loss:

- Pinning each cluster to 4 cores, to keep them awake, made it 46 ms, and chat at 4,157 offered was
  0.7% good. Threads that copy rows then delay wake-ups. With the convoy forbidden, the same setting
  was already over its limit at 3,222 offered.
- Writing a car took the head 1.1 ms, which opened a hole behind each car at every stage. It is now
  written while the car before it runs. The machine was too noisy to measure that alone.
- A stage's delay now starts when it takes the turn, before it decodes it.
- With the larger losses modelled, fuller cars at low pressure and batches of 48 rows together gained
  about 4 points past the knee. Neither was tried on real processes, and 48 would let the limit on
  batches in flight cap 800 closed loops, so they were left. Expecting a longer transit gained nothing,
  and sent prompts back that would have been on time.

What closed the gap was [running ahead](running-ahead.md). With it, fuller cars at low pressure
(95% in place of 85%) gained about 2 points through a reload, in simulation. Margins, longer leads, smaller
bulk batches and a third bulk turn gained nothing.

## Links are timed, not inferred

A ring used to work out its links' speed from its trips. On simulated links of 250 µs a row, after the
change above, it believed 36 µs and accepted some 240 prompts that it later refused. Now each receiver
times its frames, and laps bring that to the head: no late refusal on four seeds. On real
processes behind a shaper of 65 MB/s a link, it measured 250 µs and kept 3,900 of the 3,970 possible rows/s,
with no refusal slower than 42 ms. But after 30 s of warm-up the old code did as well there.

The first version trusted the opening probes. They touch fresh pages on a cold connection, and gave
171 µs a row for a link of 4, so that a crowded machine refused its first burst. The figure is now
the lower third of the last 24 frames, and nothing until there are 12. The second timed only large
frames, and a review found the trap: after a very slow spell, cars were too small ever to be timed again.
The model had hidden it by handing the agent the true cost, and now uses the product's own rule.

## Overload

At three times its capacity a healthy ring ran 56 to 62% of its possible rows, and some refusals took
10 s. A time series showed an oscillation. The gap stretched to 1.2 s, the slow streams filled the
cache, prompts could not start, the stretch collapsed to nothing with 2,000 streams aboard, and so on.
The feedback on the cache's fullness came a stream's lifetime too late.

By Little's law the cache allows only so many rows a trip, and the recent requests say how many
(`head/demand.py`). The stretch now stops there. Simulated, three seeds:

| Limit, as a multiple of that | Rows/s | Gap, ms | Requests refused late |
|---|---|---|---|
| None, with the old feedback | 15,200 | 200 to 1,200 | 3.4% |
| 0.95 | 17,700 | 242 | 0 |
| 1.1 | 19,000 | 284 | 0 |
| **1.1, with bulk batches that grow with the stretch** | 19,200 | 275 | 0 |
| 1.2, likewise | 20,000 | 316 | 0 to 0.7% |
| 1.6 | 17,900 | 423 | 1.8% |

85% of the ceiling would take about 2,500 streams, which this mix's cache cannot hold. Setting less
room aside for answers lets more in, but then running answers lose their cache.

## Other mixes, against equal batches

The default schedule against equal batches, which is the same code with the convoy forbidden
(`experiments/schedule_trace/mixes.py`, commit `c93fab8`). Each is **one shortened run**, with
50 s of warm-up and a window of 60 s, and both schedules had the same seed. Seven clusters ran at once.
Those marked * took 28 of the 32 cores together, so they understate both schedules.

| Case | Offered, default / equal | Good | Equal: good | Failed, default / equal |
|---|---|---|---|---|
| Chat | 4,023 / 3,880 | 99.8% | 17.5% | 0 / 121 |
| Chat* | 3,164 / 3,141 | 99.8% | 74.2% | 28 / 30 |
| Chat* | 2,020 / 2,046 | 100% | 100% | 0 / 0 |
| Light load* | 410 / 419 | 100% | 100% | 0 / 0 |
| Short prompts | 7,198 / 7,259 | 98.1% | 99.0% | 96 / 0 |
| 32,000-token prompts beside chat | 3,224 / 3,246 | 99.4% | 72.6% | 0 / 274 |
| Bursts | 3,126 / 3,119 | 99.9% | 100% | 0 / 0 |
| Stages of 4 to 12 layers | 2,872 / 2,755 | 99.7% | 14.1% | 0 / 30 |
| A stage 5x slow | 396 / 397 | 92.4% | 93.3% | 0 / 0 |
| 2 stages | 461 / 461 | 98.6% | 99.3% | 0 / 0 |
| 48 stages* | 3,308 / 3,345 | **0%** | 0% | 0 / 0 |
| `batch_ms` 1.5, `row_us` 8* | 1,349 / 1,574 | **28.9%** | 0.4% | 69 / 503 |
| `batch_ms` 0.5, `row_us` 4* | 5,704 / 5,758 | 98.4% | 90.1% | 648 / 1,400 |
| 1 ms more on each link, from a delay line in the sender* | 3,502 / 3,412 | 95.5% | 16.0% | 22 / 64 |

The default is far better in most cases, and at most a point worse in the others, though with short
prompts it failed requests outside the window. The median gap at light load was 133 ms against 127.
With 48 stages it was 281 ms against 258: such a ring takes about 14 cores, and had not been measured
on a quiet machine.

The figures of 0.4.0 have [its default schedule on these mixes](../measurements/figures-of-0.4.0.md#other-mixes).
