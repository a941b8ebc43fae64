# Stalls, learnt costs, and what decode may take

The problem: a whole reload on hosts stalled for 9% was 60% good on real processes, and 76% in the simulator. [The trace](../measurements/where-the-time-goes-ring.md)
showed stages that were busy, and a head whose beliefs about them drifted. That page also has the real runs of the changes below, taken together.
Figures here are **simulated** (`bench/simulated_reload.py` with `measured` hops) unless they say otherwise. Means of two seeds differ by about two points by chance.

## A handover that crept

A stage's handover was learnt from every step that had not been announced. Long steps are always announced, unless a stall cancels that. So only stalled steps were
sampled, and the mean could only rise: from 0.2 to 1.9 ms a stage in three minutes on real processes. It cut the believed room for prefill by up to a third. A cell of 84 real rings had
gaps of 500 ms that never fell again, which fits about 15 ms a stage. The model ring never cancels an announcement, so the simulator could not show it.
Only steps too short to announce are sampled now.

Our first guess was the links' meter, which sizes its own window. The trace cleared it: every link stayed at 14 µs a row.

## The learner

Eight Kalman filters put a stall in a small step down to the cost of a row, which small steps hardly show. With stalls in a fifth of the steps, a sound stage looked 1.5 times
slower on 9 to 16 of 2,000 steps. The new learner does so on at most 2. It keeps one quick step for each class of size, and fits the simplest cost to those.
The opening probes stay as classes, so a ring with little traffic keeps its cost for 64 rows, by which its host is judged. The pace's median of seven heartbeats went with the filters.

Costs now leave stalls out, so the believed rate of prefill is high on stalled hosts. Behind a shut door, 114 prompts were late where 47 had been, with the same goodput.

## Decode takes what prefill leaves

Decode used to take over a quarter of the ring only to meet its aim. It now takes up to 0.6, less whatever 1.6 times the recent prefill needs, and nothing extra while prompts queue.
One more microbatch must shorten the period by 4%, where it was 8%.

| One seed | Median gap before; after, ms | Median first token, s | Good, % |
|---|---|---|---|
| Steady at 2,800 tokens/s | 188; 153 | 0.34; 0.56 | 99.9; 100 |
| Steady at 4,100 | 192; 191 | 0.90; 0.94 | 100; 99.9 |
| A quiet reload at 4,250 | 191; 191 | 1.47; 1.45 | 92.9; 95.4 |

At 4,100 prefill leaves nothing, so the 180 ms of 0.10.0 were not won back. We feared that more microbatches would sink a ring that is short of CPU time. On real processes at 3,200 tokens/s,
three cores gave a median gap of 194 ms, and five cores beside five busy loops 173. Both were over 99% good.

## The door

A fixed pool of clients keeps its number of sessions, and open traffic wanders from it within seconds, in either direction. The door used to wait for growth by a whole square root.
It now shuts on half of one either way, if the queue has grown by a fifth too. It stays shut for 20 s after a refusal, and gives late prompts a quarter of the prefill.

| A stalled reload at 4,230 tokens/s, far over capacity | Good, % | Late | p99 first token, s |
|---|---|---|---|
| 0.12.0 | 76.3 | 504 | 35.7 |
| The changes above | 76.8 | 442 | 37.3 |
| ... and a door that only stays shut longer | 76.4 | 385 | 34.9 |
| ... or one that shuts on a wandering count, with half of the prefill for late prompts | 75.7 | 450 | 26.1 |
| ... and that counts a queue of 1 s as long, stays shut longer, and gives them a quarter: nearly as kept | 78.1 | 237 | 11.7 |
| A door that is always shut: the bound for admission | 81.1 | 114 | 2.8 |
| Late prompts never get a share (0.12.0) | 69.7 | 381 | 46.3 |

**The timer stays.** In an overload with retries on two light rings, one timed opening cost 4,176 good tokens/s a ring for 4,582, and 81.5% of later turns for 88.0.
But a pool that has grown, and still fits `queue_s`, looks the same from outside until it is let in. Putting the opening off would only move it out of the scored time.
A wider margin for new conversations (0.6 s for 0.4) gained 3% and four points of later turns there. It lost about a point in both reloads, and was dropped.

## What stands in the way

With the door always shut, these changed goodput by under two points: a window of 1.5 trips, prefill aimed at 0.54 or 0.72 of the first token's target, larger steps, longer layers and a longer period.
The ring is at its capacity. On real stalled hosts a microbatch's trip has 45 to 50 ms that no stage or wire explains, against about 25 on quiet ones. Each such millisecond costs two rows of every microbatch.

Stalls of 200 ms on each of six hosts stop the ring for 43% of the time. Even a bare trip then takes 170 ms, and one of 30 rows 200. So 660 tokens/s were 97% good, and 1,250 were 3%.
