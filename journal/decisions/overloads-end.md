# An overload is lifted now and then

The problem: `bench streams` had 8,098 failures on a slower machine. Each refusal counted as overload, so the retries of 800 closed
loops kept it going for ever. In simulation, a crowd of 10 s was still causing refusals when the run ended, 160 s later.

Figures are simulated (`experiments/overloads_end.py` and `quick_ring.py`), from one seed unless they say otherwise.

## Telling retries from new clients

While they are refused, closed loops look exactly like an open overload. They differ only once they are let in: then their number stops growing.
So every cure is a probe. We did not try to recognise a retry by its prompt, since many clients go on to their next one.

| Good tokens/s | 7,200 offered | 14,500 offered | 14,000 offered, seeds 2 to 4 |
|---|---|---|---|
| No lift | 4,750 | 4,279 | 4,185 |
| Lift, and read its queue in turn with new prompts | 4,643 | 3,862 | |
| ... but only once the lift has failed | | | 3,955 |
| Lift, and refuse a queue of over 2 s that it leaves | 4,824 | 4,106 | 4,183 |
| ... of over half of `queue_s` | 4,767 | | 4,183 |

We guessed that reading a lift's queue would cost 4 s of the ring, and it cost about 12. Refusing it after all saved that, but made
429s up to 10 s late, and they must come at once. So the queue is read once the lift has failed, and lifts are rare instead: after 30 s, and then every 240 s.
With intervals that grew from about 60 s, the second lift doubled the sessions of a threefold overload that had long been steady, from 41 to as many as 93.
On that small ring, rare lifts gave 916 good answers in 150 s for 860 (three seeds). The price is that a crowd which outlasts the first lift
causes refusals for up to 4 minutes more. A lift of only a few seats, judged by the fall in refusals, was not tried: on a small ring that fall would be within the noise.
The crowd's refusals now end 22 s after it has gone. Whole reloads (`bench/simulated_reload.py`) are as before: 98.6% good at 4,130 offered,
and 82.5% for 82.6% at 4,740.

## What tipped the loops in

- While a ring with slow hops fills, its planned rate fell from 19,600 to 2,500 rows/s for about 4 s. A queue of 12 s then looked like 90 s.
  The queue's rate now follows a fall over 5 s.
- A burst's last prompts let others pass for 40 s, and then needed over 20 s more at half of the rows. 18 and 65 of them were refused
  at `stall_s`, with hops 5 and 6 times the measured ones. A long queue now starts its turns earlier, which leaves 0 and 4.

On real processes and 5 cores, the seed that had failed gave 2,949 tokens/s with no failure.

## After a second loss

The rule of [one-admission-rule.md](one-admission-rule.md) already ends this, since the backlog is late, and new prompts pass it. With the whole cache
replayed twice, 30 s apart, trouble lasted 25 s at 3,000 tokens/s, and nothing was refused. On real processes and 5 cores, it lasted 15 s after a rack's
loss and 30 s after a second host's, with no refusal. One bug remained: replays that came between two ticks were not yet a burst.

At 4,000 tokens/s on slow hops, which is nearly all that the ring carries, trouble still lasted over 100 s, with no refusal. Shedding would end it
sooner, but would turn late answers into refusals, so it was left.

## Answers that outgrow the cache

To bound every pause, a ring would have to add up all `max_tokens`. The default ring could then run about 84 requests that give none.
So it adds up four, which leaves the default cache alone. Four answers no longer pass the longest silence. Sixteen still paused for 377 s.
