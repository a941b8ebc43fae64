# Later turns and slow rings

## The problem

On 83 rings, [6 to 7% of later turns lost their cache](../measurements/83-rings-again.md), though every gateway knew where it was. Modelled rings lost 0.2%, but were all alike.

`experiments/uneven_rings.py` has the real `Pool` over eight real heads on modelled stages. Three rings are 1.4, 1.2 and 1.1 times slower. Near
the knee, the rule of 0.7.0 moved 6.9% of later turns, as in the field. **Every one left for a queue.** We had also suspected the gap between tokens,
and it moved none.

There were two causes. First turns evened out the count of sessions, which overloads a slower ring until it has a queue. And a later turn left as soon as
another ring's wait was 0.5 s shorter, though it would have been in time at home.

## Options

The share of later turns that moved, and of requests that were good. Each is one run of seed 1, in simulated time.

| Rule | Uneven, 1,050 tokens/s a ring | Uneven, 1,220 | Even, 1,250 |
|---|---|---|---|
| 0.7.0 | 4.8%, 99.8% | 6.9%, 99.4% | 1.8%, 100% |
| No later turn moves | 0%, 99.6% | | |
| One stays while its wait is under 1.2 s | 1.0%, 99.7% | 3.2%, 99.3% | 0.1%, 100% |
| And first turns leave for a gain of 0.15 s | 1.2%, 99.8% | | |
| **Or first turns even out `capacity_used`** | 0.8%, 99.8% | 1.7%, 99.5% | 0.5%, 99.9% |

Never moving would leave a conversation on a ring that is really sick, so the last rule was chosen. As built, it moved 2.0% at 1,220, with 99.3% good.
On seed 2 it moved 1.8% with 99.6% good, against 8.1% and 99.4%. `ringserve_gateway_later_turns_total` now counts
the causes in the field. No real fleet has run the new rule.
