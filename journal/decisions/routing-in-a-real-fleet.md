# Routing among rings that differ

## The problem

In a fleet, most misses were on a few slow rings that kept getting work. `experiments/simulated_fleet.py` showed this first, with eight real
gateway cores over real heads. The run on 84 rings then showed it on machines whose CPU time was stolen.

Every figure below is the good share of one simulated run. Where there are two, they are seeds 1 and 2. Rates are tokens/s a ring.

## Rings that are always slower

There were two causes. `capacity_used` counts one generation, so in a reload a full ring looked empty. And when two rings seemed equally full,
the one with fewer sessions won, which is the slower one. The uneven fleet has five rings, of which three are 1.4, 1.2 and 1.1 times slower.

| Rule | Uneven, reload, 3,400 | Uneven, steady, 4,000 | Even, reload, 4,100 |
|---|---|---|---|
| Before | 97.2%, 97.3% | 99.4% | 99.7% |
| Add up the generations' `capacity_used` | 97.5% | | |
| That, with tighter margins and no count of sessions | 99.1% | | |
| Only count sessions against each ring's speed | 98.8% | | |
| Only the spare share of prefill, which covers all generations | 99.8% | | |
| The spare share, then `capacity_used`, then sessions by speed | 99.7% | 99.95% | 100% |
| **The fuller of those two shares, then sessions by speed** | 99.6% on seed 2 | 99.9% | |

We chose the last, since spare time alone would send work to a ring whose cache is full.

## Rings that are slow by spells

Such a ring filled up whenever its gap dipped under the target, and all those answers then missed. A head that cannot reach the target
also measures its capacity against a looser one, so the worst real rings reported about a third in use. Here two of six rings have a changing jitter, at 2,900.

| Rule | Good |
|---|---|
| Before | 92.2%, 89.4% |
| First turns leave at 90% of the target | 92.8% |
| And later turns leave for a gap that is a fifth shorter | 94.2% |
| **Remember a long gap for up to 50 s, and let short histories leave as first turns do** | 98.3%, 96.4% |
| That, with a margin of 12% in place of 25% | 96.5% |

It changed nothing on four even rings at 4,700 (99.99%), and little in an overload after a loss (77.9% against 78.3%).
It needs room elsewhere. At 63,500 sessions the real fleet's healthy rings were 95 to 98% full, so no routing would have met that target.

## A stream that loses its ring and its gateway

On three real rings, 40 such streams were lost. Each came back as a new request, and the rings that the same loss had overloaded refused it until
its client gave up. A client can make up an event's id, so resumes cannot always be exempt from refusal. They now are for 60 s after a ring of their
generation breaks, unless the tenant has limits of its own. On one machine, with half of all new requests refused, 60 streams then resumed and none was lost.
We did not take that run without the change. The pause remains, since the answer is decoded again: it was about 33 s plus 0.85 times the stream's age.

## Wrong guesses

These were on ten rings of a third of the speed, through a reload.

- **That replays herd after a loss, and that this matters.** They do: with 32 gateways, 76 rings got 0 to 65 each, for a mean of 40. But multiplying a
  gateway's unreported rows by the number of gateways gave 89.3% and 83.1%, against 89.2% and 83.0%. We did not try it at full size.
- **That first turns should mind shorter queues, or more rivals.** A margin of 0.1 s gave 97.0% and three rivals 97.1%, against 96.7%.
- **That small rings would rank the rules.** The spare share gave only 96.8% there, while the count of sessions still broke its ties.

## The memory of long gaps was taken out again

Its only run on real machines [collapsed](../measurements/the-fleet-on-many-machines.md#run-3-a-collapse), with 28% of later turns losing their
cache. The machines were worse in that run too, so the rule is only a suspect. But its gain is only simulated, so the release has the routing of run 2.
`experiments/routing_remembers_gaps.patch` has the rule. It needs a pair of runs on the same machines.
