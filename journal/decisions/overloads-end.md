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

Two cures were tried later on `tests/head/ring.py`, and neither was kept. In the first, newer answers rest with their blocks while
older ones finish (`experiments/newer_answers_rest.patch`, with `R=0.125,0.4,1`). Each cell has the longest pause and the mean time to finish.

| Answers | Taking turns | Resting | Resting, with a budget of 0.5 |
|---|---|---|---|
| 16 of 1,400 tokens in 6,000 rows | 381; 2,576 s | 97; 1,409 s | 285; 2,783 s |
| 60 of 1,500 in 30,000 | 282; 4,003 s | 87; 1,086 s | 98; 1,096 s |
| 80, log-normal about 900 | 82; 892 s | 81; 1,186 s | 82; 1,125 s |
| 80, log-normal about 1,200 | 211; 5,742 s | 189; 7,420 s | 197; 6,841 s |

Resting would pass the test, whose answers are equally long. With uneven ones it is 30% slower and the pauses remain. A version that
underrated the paused rows did nothing but compute them again. Adding up 16 answers for four ended every pause, but took only 4 requests in each case.

## A lift when demand falls

Lifts came by the clock alone, and gave clients 2 s to return. So a crowd that stayed past the first one, or clients that were slower, left
429s for 4 to 13 minutes. An overload is now also lifted once the rate of requests has fallen by a fifth, beyond chance. All lifts but the first timed one give clients 10 s.

| Clients, crowd, its length, retry after | The last 429 after the crowd: before | Now |
|---|---|---|
| 30, 100, 10 s, 1 s | 22 s | 4 s |
| 30, 100, 45 s, 1 s | 227 s | 2 s |
| 36, 150, 10 s, 3 to 8 s | 264 s to over 300 | 3 to 5 s |
| 36, 150, 60 s, 8 s | Over 300 s | 11 s |
| 30, 45, 45 s, 5 s | 228 s | The fall is within chance, so it awaits the timed lift |

We first measured the fall from the peak since the last lift. Every burst of a lasting overload then caused a lift, which gave 4,042 good tokens/s
for 4,274. It is now measured from the least demand at which a lift has failed, which gives 4,274 again.

## Goodput at three times the capacity

`bench overload` gave 1,065 to 1,499 good tokens/s, and 1,598 to 1,778 at `10161ba`. Both counted every answer that outlasted the tail as a miss.
Its window of 60 s also held the first lift, which makes about 150 prompts late. The window is now 240 s, with one lift as in the long run.
In simulation that gives 4,264 (4,270 with the shorter lifts), of which a lift costs about 4%. The target is 4,600. Stages are 98% busy, and
a token needs about 3 rows of prefill for the usual 2.1, probably since the history of a refused turn is not cached.
Preferring cached prompts gave 4,281 for 4,201, short ones 4,363, and both 4,361 (`experiments/overload_prefers_cheap_prompts.patch`, one seed). That is too little for a bias against long prompts.
