# The schedule through a reload, and past the knee

> Partly overturned: [planner](planner.md) and [overload](overload.md) replaced its design.

The problem: with [the convoy](schedule.md), chat through a reload turned at about 4,070 tokens/s,
against a target of 4,000, and just past that it fell to 82% good or less. Steady chat turned at about
4,550, against 4,500.

"Model" is `experiments/schedule_cores.py`, with hops and jitter set from a real trace: its cars hold
174 rows, where a quiet real ring's hold 180. Its conversations move by the gateway's rule on
`drain_s`. Rates in tables of options are nominal, and the offered load is about 5% lower. With four
seeds, differences under two points mean little. The rows of one table share their seeds.

## Where the requests were lost

Nearly all misses were first tokens, and the stages were 96% busy. A time series showed four causes.

1. **Each generation had its own two bulk turns a period.** A stage ran 17 a second in place of 10,
   which is 5% of its time. But a bulk turn is a packet that moves two stages a period whichever
   generation it belongs to. So the two can share the same two turns, and the head gives each to the
   more urgent. A stage now runs 12 to 14.
2. **The queue stood inside the ring.** The time between convoys varies, so every stage kept a queue,
   and a prompt took up to 2.2 s to go round. The head believed 1.2 s. It sent each prompt off just in
   time by that figure, and all of them came back late.
3. **Late prompts came back too soon.** If the queue is W seconds long, a prompt may wait 0.6 s, and a
   late one steps back by D, then (W - 0.6) / D of them are late. D was 2 s, and is now 5.5.
4. **Conversations moved early.** The gateway assumed that a reload doubles the gap, so answers of over
   440 tokens moved at once, and those over 220 by the window's end. A move about triples a turn's rows.

## Options

Each row adds to the one above it.

| Model, through a reload | Rate | Good |
|---|---|---|
| 0.2.0 | 4,700 | 71.7% |
| Generations share the bulk turns | 4,700 | 83.9% |
| A measured transit, and a step back of 5.5 s | 4,700 | 90.4% |
| Short prompts ride in part-filled cars under pressure too | 4,700 | 92.5% |
| At most 7 periods' prompts in the ring, and at most one car spared | 4,800 | 95.3% |
| Conversations stay unless gaps 1.3 times as long would cut them | 4,800 | 97.7% |

| Model, steady, 5,200, after the first four of those | Good |
|---|---|
| As it was | 96.0% |
| No car is ever spared | 96.2% |
| At most one car spared | 97.7% |
| The limit on prompts in the ring | 98.5% |
| **Both** | 98.8% |
| The head leaves 2.5 batches of each period unused, in place of both | 98.1% |

The order of prompts was a choice of fairness, and cost a little:

| Model, through a reload, 4,900 | Good | Of prompts over 2,000 tokens |
|---|---|---|
| Earliest deadline | 93.5% | 87.3% |
| **Earliest time at which it must start** | 91.7% | 90.0% |
| Earliest deadline, and a started prompt never steps back | 93.1% | 90.4% |

By deadline, a long prompt reaches the front with too little time left for its own rows, so it misses
twice as often as the rest. The product has the second rule, and the third for a prompt with under a
period's work left. Making the largest prompts step back first would save the most requests, at the
expense of long prompts alone, so I did not try it.

## What gained nothing

| Idea | Good, against the same seeds without it |
|---|---|
| Sparing more cars as the pressure grows (`experiments/schedule_spare_more.patch`) | 94.4 to 95.4%, against 95.3 |
| Smaller, even cars under pressure, to earn the slack that spares one | 92.2% against 93.5; with noise 96.8 against 98.4 |
| Expecting a transit 0.1, 0.2 or 0.35 s shorter | 98.5, 98.0 and 96.9%, against 98.8 |
| ... or 0.08 or 0.16 s longer | 98.8% for both |
| Streams 0.8% ahead of their aim, in place of 1.5% | 98.6% against 98.8; more mean gaps missed |
| ... or 2.5% ahead | 98.4% against 98.4 |
| Cars 85% or 100% full at low pressure, in place of 95% | 96.4% against 98.4, and 98.2 against 98.8 |
| Streams keep 0.6 of a gap in reserve when they give up a trip | 97.8% against 98.4 |

Streams end with about a second of unused lead, and I expected that to be a second buffer for bursts.
It is not. A spared car makes room at every stage in the same period, but the prompts that could use it
reach the later stages up to six periods after that.

I reasoned about two more ideas and did not build them. Moving traffic sooner, to end the second
generation's fixed costs, moves more rows than it saves until nearly all conversations have ended
anyway. A small generation's prompts riding only in its own cars would need four more cars a period
early in a drain.

Under steady pressure a stage is now 97% busy, with 30 cars and 10 bulk turns a second. What is left is
the time that a trip loses to links and wake-ups.

## Results

The model, on four seeds that no tuning used. "Noisy" has about twice the jitter, slower hops, and a
stall of some 20 ms every 2 s.

| Case | Offered | 0.2.0 | Now |
|---|---|---|---|
| Through a reload | 4,100 | 98.8% | 99.9% |
| | 4,390 | 86.7% | 98.5% |
| | 4,630 | 52.9% | 96.6% |
| ... noisy | 4,090 | 87.6% | 98.1% |
| Steady | 4,630 | 99.5% | 99.7% |
| | 4,870 | 95.7% | 98.9% |
| ... noisy | 4,400 | 99.3% | 99.1% |

So a reload gained about 450 tokens/s. The steady knee hardly moved, though less is lost beyond it.

These are all the full real runs, each on 8 cores of a shared 32-core machine, with tracing on, and
mostly with the model running beside it at idle priority. No answer was wrong. Only the last three
lines have the final schedule; the others are of steps on the way.

| Run | Offered | Good | Refused | Note |
|---|---|---|---|---|
| 0.2.0, through a reload | 4,239 | 97.9% | 0 | |
| Through a reload | 4,402 | 98.7% | 0 | |
| | 4,498 | 99.4% | 0 | |
| | 4,878 | 87.2% | 310 | 86.7 to 89.7% in each class of prompt length |
| Steady | 4,628 | 99.9% | 0 | |
| | 4,704 | 99.5% | 0 | |
| | 4,814 | 97.2% | 0 | A noisy spell took cars down to 120 rows |
| Steady, rows encrypted | 4,334 | 48.5% | 162 | Shared its cores with the next run; cars of 139 rows |
| Through a reload | 4,368 | 50.2% | 744 | Shared its cores with the last run; cars of 155 rows |
| ... the same seed again, the only cluster | 4,413 | 99.5% | 0 | Cars of 180 rows |

A crowded host thus still costs more than all of this gained. Three times the capacity, in one run, kept
77% of the possible rows/s, and its slowest refusal took 46 ms.

A shortened reload at 6,660 tokens/s cut no answer at the end of the drain, though over 1% of its
refusals took the whole `queue_s`.

## A reload that ends a long stretch

The gateway judges a gap by the ring's trip. When a reload ends a stretch, streams outnumber the cars'
room and their real gap is longer, so we feared that the smaller allowance would cut answers.
[The sixth check](../reviews/independent-checks.md#reloads-in-overload) found none cut. It found instead that
prompts which had started got no rows for up to a minute. The model showed two causes:

- Streams took every row of every car, and `queue_s` protects only a prompt that has not started.
- The ring took the streams' wait for room as time lost at the head, and shrank its cars to make up for
  it, which left still less room.

| Model, 2,500 streams at the reload | Rows a car | A replay's first token | Slowest first token | Longest gap |
|---|---|---|---|---|
| Before | 107 | None in 55 s | None in 70 s | 5.5 s |
| An eighth of each car for such prompts, and no shrinking | 180 | 1.1 s | 17.6 s, for 8,000 tokens | 3.9 s |

We hoped that the shrinking also explained the cliff on slow links. It does not: in 15 cases of 64 to
120 µs a row, the share of good requests did not move.

The same check saw a stream silent for 13.8 s. We first took that for a long lead, and only documented it.
The cause is the one that fair queueing has with a new flow. Each token moves a stream's deadline on by
the aim, so while streams outnumber the room all deadlines lag ever further behind the clock. A newer
stream has lagged less, and gets nothing until the others reach its deadline. Now each tick gives a stream
that has been passed over for longer than the largest lead the earliest deadline of all. Sorting by a
second key would have done the same, but at a cost in every car.

| Model: 170 s of overload, log-normal lengths, three seeds | Longest gap before, s | After |
|---|---|---|
| No reload | 4.8, 7.3, 11.2 | 1.7, 1.8, 2.0 |
| A second generation after 120 s | 8.3, 6.7, 10.0 | 2.0, 1.8, 2.2 |

The rows run differed by under 0.3%. Chat at 4,700 and 5,100, and at 4,300 through a reload, gave the same
figures to the last digit. Our first model, with answers all of one length, showed only 4.5 s.

## A spread ring on slow links

On separate machines the ring's estimate of its hops swung between 17 and 77 ms, and at times ran away.
The model did the same once its frames took a random time and sometimes stalled.

- **Queueing was filled with more cars.** Their number was the trip divided by a turn, and the trip
  included the time spent in queues. More cars meant longer queues and smaller cars, down to 14 rows. It
  is now worked out from the quickest trips. In the model, 500 closed loops on links of 60 µs a row
  went from 3,500 rows/s (4,500 in 0.2.0) to 5,500. Taking off 1.5 or 2 times the queueing was no better.
- **Streams' waits at the head were not counted.** Their total time divided by their tokens is their
  real mean gap, and its excess over the plan now comes out of the cars. Through a reload on links of
  100 µs, that took the model from 89.8% good to 98.4%. At the steady knee it cost 4 points, and on six
  real machines gaps had 3 to 8 ms to spare while first tokens missed. So the excess is now given back
  faster. A ring needs about 10 s to learn it.
- **Giving up the aim was sticky.** Only full cars were timed, and cars of 256 rows are seldom full.
  Such a ring now times them all. The price is paid where four frames a second stall for up to 200 ms:
  the model then keeps 4,000 rows/s, where staying with large cars kept 5,100.
- Convoys on links of 60 µs were 76% good against 69%, and on 90 µs 2% against 83%. They stay off.

On six real machines, in single shortened runs after the first two of these, 97.2% were good at 2,264
tokens/s and 97.3% through a reload at 1,821, with 75 and 40 refusals. A noisier six gave 94.5% at 1,986.

## Links about as quick as the stages

A row takes a stage 40 µs. On links of 35 µs, the model was 96% good at 3,400 tokens/s while the links
were even, and 0% at 2,540 when they were not, where a spread ring was 91% good. **We blamed cars that
wait behind bulk on each wire, and that was wrong.** Allowing convoys only under 30 µs gave up the first
case (16% at 3,340), and moved the collapse to links of 27 µs, where nobody looked.

It showed when convoys were allowed on any link: they then beat a spread ring on the same uneven links.
The collapse followed the limit, wherever that was put. A link's measured cost wanders, so near the limit
the ring kept changing its pattern, and that is far worse than either pattern. On links of 27 µs it
changed 30 times in 45 s with one limit, and once with two.

Good requests in the model, on two seeds, with hops of 1.4 ms. "Uneven" frames have a sigma of 0.25, and
one in a hundred stalls for up to 50 ms. A heading gives the link's cost, as a share of a stage's, under
which a convoy forms, and over which it breaks up.

| Link, µs a row | Rate | 0.75, 0.75 | 0.75, 1.5 | 1, 1.5 | **1, 2** | 1.2, 2 |
|---|---|---|---|---|---|---|
| 27 | 2,200 | 10.4% | 100% | 100% | 100% | 99.9% |
| 27, uneven | 2,800 | 0% | 93.1% | 97.6% | 97.6% | 93.2% |
| 35 | 2,800 | 70.7% | 70.7% | 99.9% | 99.9% | 99.9% |
| 35, uneven | 2,800 | 3.9% | 3.9% | 65.7% | 65.7% | 60.1% |
| 42 | 2,800 | 51.8% | 51.8% | 51.8% | 51.8% | 98.6% |
| 48, sigma 0.6 | 2,200 | 49.2% | 49.2% | 19.7% | 72.8% | 80.7% |

On two other seeds and 36 cases from 38 to 90 µs, the chosen pair was never more than a point behind the
first. Forming at 1.2 gained in some, but lost 10 points on rough links of 56 µs. 0.2.0 had the single
limit 1, and the same hole at 36 to 39 µs. The price: where a frame in a hundred stalls for up to 100 ms
and the sigma is 0.6, a convoy on 35 µs was 35% good at 1,700 against 48%.

Two other ideas kept a single limit, and so kept the hole. One formed a convoy on such links only once a
spread ring was overfull, and the other only while trips lost under a tenth of the gap to queues
(`experiments/schedule_last_resort.patch`, which applies to `7f9df0f`). None of this was run on real links
of that speed.

## Other weak cases

- **48 stages.** Turns of 3 ms vary by a good part of their length, so every car queued, and even the
  quickest trips hid that. In the model, at 3,900 tokens/s and on one seed, the 60 cars gave 1% good, 48
  gave 79%, 40 gave 99.8%, 33 gave 90% and 26 gave 52%. Such a ring now gets 0.85 cars a stage: 99.2% on
  three other seeds. One shortened run on real processes was 100% good at 3,883.
- **A stage 5x slow** keeps 88% of its possible rows in the model when the load really exceeds that. The
  benchmark's load barely does, since slow answers put off later turns. The ring catches up, stops
  stretching and scores 83%.
- **Three times the capacity** is still held to 78% by the cache, in the model.
- A stretch now starts at a wait of 3 s, not 2, since most prompts are still on time between the two.
  My first try, 4 s, never started one on slow links: the wait was judged by a convoy's room, which such
  a ring does not have.
- A stage is called slow only if it is 8 ms behind the others, not 2. A busy host can take a time slice
  from any stage three times in a row.
