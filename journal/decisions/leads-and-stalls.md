# Leads, and how many microbatches a stalled ring can use

The problem: on 84 rented rings, four fifths of the steady misses were streams that fell about 2 s behind in a spell of stolen time, and never caught up
([the table](../measurements/where-the-time-goes-cell.md#what-stands-in-the-way)). We expected the cure to be a lead, or a way to catch up. **The larger cause was the head's own answer to a spell.**

## The models

| Name here | What it is |
|---|---|
| Cores | The real gateway, head and agents in simulated time. `bench/simulated_reload.py` gives a reload, and [a script](../experiments/spells_of_theft.py) one ring of a cell, with spells of 20 to 60% for a third of the time |
| Sketch | [A model in C++](../experiments/leads_and_spells.cpp) of the same rules, 500 times quicker. Its spells are of 10 to 60%, for over a quarter of the time |

Stolen time is drawn as stops of 7 to 12 ms for each host. That is a guess, and the cores' scene is harsher than the real cell was. Its routing also lets the load vary by 3% between designs, which is worth a point or two.

## The cause

Stalls lengthen a trip, so the head made microbatches smaller and more. But a stalled microbatch holds up those behind it, and the head counted that wait as overhead too. So it made
them smaller still. With a third stolen and 500 streams it settled at 18 microbatches and a gap of 233 ms, where 8 give about 195. The rule below settles at 9 or 10, and 192 to 200 ms, so that scene is at the edge of its target. Prefill had no time left, and the overhead soon made the head give up its target.
A trace of real processes showed the same: 38 of a trip's 95 lost ms were spent behind other microbatches.

These are gaps in ms, and in brackets first tokens in s, with the count forced (cores):

| Streams; stops | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|
| 330; 15 ms, 25% of the time | 210 (0.5) | 192 (0.7) | 191 (1.0) | 201 (1.4) | 201 (2.3) |
| 450; 10 ms, 36% | 234 (0.6) | 217 (1.0) | 211 (1.2) | 217 (1.4) | 222 (2.8) |
| 450; 4 ms, 41% | 203 (0.6) | 184 (0.8) | 178 (1.0) | 181 (1.6) | 183 (2.7) |

## The rule

A microbatch occupies a stage for its step and for its stalls. So the count stops where each has its step and twice its stalls to itself, over all generations on the devices.
A link's delay occupies nothing, and more microbatches do hide it. The head tells the two apart by variation: stalls are five times a trip's mean deviation, and at most its overhead.
Factors from 1.5 to 3 did about equally well. A fixed limit of 0.6 on decode's share gained two thirds as much, and would hurt a ring with long links.

| Good, % | Before | After |
|---|---|---|
| Sketch: spells with stops of 7, 10 and 12 ms | 93.5, 77.2, 80.1 | 96.3, 87.4, 87.5 |
| Cores: spells, six seeds | 65.6, 75.9, 74.0, 61.7, 47.6, 80.8 | 70.1, 76.8, 75.3, 62.1, 49.1, 95.3 |
| Cores: a reload at 3,800, stalled for 9%, four seeds (a) | 91.3, 84.2, 85.6, 88.4 | 90.1, 85.9, 85.2, 90.5 |

(a) "After" has a new door too. The rule hardly acts at 9%. The other rows have its first form, with a factor of 1.5 for each generation alone.

These are **real** runs of `bench chat --stalled 25% --link 10`, side by side on four cores each, with at most 0.1% stolen and no wrong answer. "Before" is `47f41815`, and "after" is `6cd64fe2`,
which also has a new door and quicker hops. Windows were 45 to 50 s with a tail of 15 s, so 40 to 50% of the answers were unfinished. They are left out of the good share.

| Seed | Offered | Good, %: before; after | Median gap, ms | p99 first token, s | Refused |
|---|---|---|---|---|---|
| 39771 | 1,500 | 28; 97 | 214; 194 | 2.5; 2.5 | 0; 0 |
| 92012 | 1,650 | 100; 100 | 192; 192 | 1.5; 1.5 | 0; 0 |
| 133463 | 1,760 | 47; 81 | 225; 199 | 3.1; 2.8 | 0; 0 |
| 1085318335 | 2,000 | 0; 38 | 262; 202 | **4.3; 18.0** | **0; 28** |

**The last row is a trade.** That ring is over its capacity. It used to give up its target, and served everybody slowly. It now holds its streams near the target, so prompts queue.
With a factor of 1.5 and the old door, it refused 277.

## What lost

The sketch's figures are changes in points of good share, with the rule above in place. It has 4 to 6 seeds for spells, and 16 to 32 for reloads.

| Design (sketch) | Spells | Quiet reload | Stalled reload |
|---|---|---|---|
| A margin of 0.7 times the trips' mean deviation | 0 to +1.3 | −0.8 | **−4.0** |
| ... remembered for a minute | −0.4 to +1.8 | −1.0 | −4.8 |
| Debts of 3 to 10 s are remembered, and the margin may reach 15 to 20% | −0.7 to +0.5 | | |
| The period follows the balance of the streams that are most behind | −0.2 to +0.4 | | |
| Streams that are ahead sit out | −2 to −3.8 | +0.2 to +0.8 | 0 |
| ... only while the target is out of reach | −1.6 to +0.2 | | |
| Microbatches leave evenly spaced, so that they share fewer stalls | −1.6 to −9.8 | | |
| The target is never given up | −0.3 to +0.1 | 0 | 0 |
| Trips are averaged over 6 periods, or 24, for 12 | −1.1, −0.1 | | |
| Prefill goes round in 1.0 to 1.05 s, for 1.24 | +1.0 to +1.6 | +0.5 | −0.2 |

The best of these were then built on the cores:

| Design (cores) | Good, %: without; with | Why it is not kept |
|---|---|---|
| [A lead by the trips' variation, and even microbatches, while nothing queues](../experiments/lead_by_variation.patch) | Spells, with the next row: 76.3; 79.0, at 2.6% less load. An earlier form in reloads: 93.5; 93.8 quiet, and 87.9; 86.4 stalled | A pool of 800 clients was then refused in a reload, and a prompt on stalled hosts took 3.1 s for 0.9 |
| [Prefill steps follow the rate of prompts](../experiments/steps_follow_the_rate.patch) | 1,200 tenants at 4,300: 97.4; 98.2. A stalled reload: 87.9; 87.1 | No gain through a reload. First tokens at 2,800 took 0.59 s for 0.54, and one stage in 120 learnt a wrong knee |
| [One microbatch fewer under a queue](../experiments/one_microbatch_fewer.patch) | A quiet reload at 4,300: 93.8; 93.3 to 93.5 | No gain. Rounding up looked like 4% of a stage, but the queues come when memory is short too |
| More microbatches while streams are behind | Spells: 71.1; 71.7 | Within chance |
| Prefill goes round in 0.96 s | 1,200 tenants at 4,000: 98.3; 97.4 | It lost |

A first token could be held back until its deadline, which would give every stream a free lead of about 0.7 s. That only moves a wait to where the score does not count it, so we did not try it.

## What stands in the way

- **A lead costs what it saves.** Microbatches cannot overtake, so one stream catches up only if all trips get shorter. Trips of 180 ms for 197 cost 9% of a stage's time.
  On a full ring that turns late streams into late first tokens, about one for one.
- **Some spells allow no good stream.** At 45% stolen in the cores' scene, a trip of one row takes about 190 ms. Only routing can help then, and it cannot move the streams that have begun.
- **A ring stalled for 9% is at its capacity at 3,800.** In the sketch, 15 changes to aims, windows, step sizes and pauses gained at most 0.1 points. Its misses are bursts that shut the door.
- **Many tenants lower the limit.** Each has its own prefix cache, so 1,200 tenants read 20% more rows than one. Twenty flex loops, or a head that is busy for a third of the time, cost under a point.
