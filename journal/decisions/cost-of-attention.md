# Learning a cost with a knee and a term for context

The problem: a stage's cost was a line through its rows. In the long profile a row at position 128,000 costs twice one at 0,
and a decode row there costs 25 times as much. A GPU is also flat up to about 180 rows. The line put all that down to the stage's speed.

Figures are from `bench/simulated_reload.py` unless they say otherwise.

## The cost, and its units

A batch's header has two sums: of its sequences' newest positions, and of all its positions. Prefill is planned in plain rows, and
decode in streams of the mean context, so the arithmetic of rounds stayed as it was.

| Good, %, on the same two seeds | The line | Four terms |
|---|---|---|
| Chat at 4,590 tokens/s | 99.9, 99.8 | 99.8, 99.9 (the first learner) |
| Chat at 5,045 | 97.5, 96.1 | 97.8, 96.3 |
| Chat at about 10,000, with an H200's knee | 45.0, 57.9 | 88.4, 90.9 (the first learner) |

One short pair of real runs on four cores, at 3,480 tokens/s, missed no limit before or after. But the median gap went from 166 to 171 ms, and
the agents' CPU from 136 to 154 µs a row. The later build also had the host tier, and the two causes were not separated.

## The learner

The old rule moved each term in proportion to itself, so one that starts at 0 never grows. A Kalman filter knows which terms it has not
seen at work, which keeps the first long context out of the health judge's figure. The knee is not linear, so there are eight filters.
An update takes about 40 µs, so usual steps are learnt once in 25 ms of running time.

Four things went wrong. Tests with mild noise and varied steps showed none of them.

| Tried | Result | Now |
|---|---|---|
| Each outlier widens all doubt | One pause in 50 steps made attention "not shown" | Outliers widen nothing |
| It widens the doubt of its own forecast, and three rescale every filter | On 50 µs steps that are mostly noise, terms reached 1e42, and a real ring stopped for good | An outlier weighs less, noise is measured, and only 12 in a row rescale |
| Attention terms are held at 0 or more in the filter | In one long prompt the two move together. Holding one undid their cancelling, and attention grew from nothing | They are free in the filter. One that is not shown is conditioned to 0 when the cost is published |
| All knees start equally likely | A stage slowed five times just after its probes was "explained", and its ring ran at 2,300 of 5,000 rows/s | The probes' slope rules knees out: 4,400 |

A forecast that is far too high for only one kind of step is still corrected slowly. On a device with a knee, rows look free until the first
large step, and the planner's overhead takes over 15 s to recover from that.

## A cold prompt of 128,000 tokens

One stage works for 5.12 s on rows and 2.62 s on attention: 7.74 s. Steps of `s` add 8.6 ms each, and the last takes `11 s` more to leave the ring.
The best `s` is about 85 ms, which gives a roofline of **9.5 s**. No schedule reaches 1.2 times the bare 7.74.

| | First token |
|---|---|
| The line | 10.8 s |
| Four terms | 10.7 s |
| That, and the best step from the start if the prompt is alone. Steps had followed the recent rate, which was 0 | 9.9 s; 9.9 to 10.05 on real processes |

A prompt of 32,000 went from 3.05 to 2.45 s.

## Short answers beside long prompts

A long prompt holds the period at the target, so an answer of a few tokens never makes up its wait for the first round.

| Tried | Gain | Cost |
|---|---|---|
| Stay 10% under the target if prefill loses at most 4% | About 4 agents' requests in 550 | A slightly overloaded ring accepted 4 to 9% fewer. Dropped |
| Shorten the round for an answer whose `max_tokens` is 20 or less | Mooncake: 4 misses in 300 became 1 | 2% of a closed loop's rate, and none once it is off while a prompt is late. Kept |

The second helps only clients that state a low `max_tokens`, as the benchmark's do.

## Mooncake's trace

Scored for 330 s after 240, one run each, with no cost for attention. "Before" has the line and no host tier.

| Offered, tokens/s | 392 | 486 | 596 | 635 |
|---|---|---|---|---|
| Before | 98.4 | 94.7 | 89.0 | 76.1 |
| The tier and four terms | | | | 86.6 |
| That, shorter rounds, and the final learner | | 99.2 | 99.3 | 94.7 |

At 94.7% good that is 1.31 times. "Before" was 99.4% good at 362, so at 99% it is over 1.5 times. By replaying the hashes, a cache of 1.5 million rows finds 9% of prompt tokens, one of 6 million 27%,
and an endless one 40%. So the tier is worth 1.25 times, and little in the trace's first 260 requests.

## Rounding

A review drew 60 stages with heavy noise and long runs of like steps. In one a variance went negative by rounding, and the next forecast
was 1e44 s. The filter now adds a ten-millionth to each variance at every step. Over 80 such stages no variance then went negative, and the
worst forecast, for a size unlike any before, was 358 times the true time or 358 s, whichever is more.
