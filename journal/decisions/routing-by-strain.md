# Routing by strain

## The problem

Gateways compared two rings by a ladder of rules: a slow stage, waits, gaps, fullness and sessions. They judged gaps by a smoothed trip that leaves pauses out, and so gave sick rings a full share.
A later turn left its cache for a shorter queue, or after any refusal, whether or not the other ring had room. In an overload that added prefill, which made more turns leave.

## The rule

A head reports one number, which is 1 at its latency targets. A first turn takes the best of three rings. A later turn leaves only if its home is over 1.05 and another ring is under that, with the turn's rows counted.
A refused request tries another ring only under the same test, or under 1.2 for a first turn.

## Figures

`bench/light_cell.py` on five rings at 3,200 tokens/s offered, one run each. The head changed between the runs, so rows differ by more than the rule.

| Version | One ring pauses 0.3 s in each second | One has a stage five times slower |
|---|---|---|
| The old rules | 88.7% good | 99.4% |
| Strain alone, with room under 0.97 | 99.3% | 96.9%, with 55 refused |
| Room under 1.05, spare capacity below 1, a slow stage counts as 1, and a later head | 81.1% | 98.8% |
| **Measured gaps and missed deadlines in the strain, and a slow stage counts as 1.2** | **99.8%** | **100.0%** |

| Overload, with five retries | Good tokens/s a ring | Later turns good | Later turns that lost their cache |
|---|---|---|---|
| 2.1 times the traffic, old rules | 4,983 | 87.3% | 10.5% |
| 2.1 times, by strain | 5,259 | 86.1% | 0% |
| 2.8 times, by strain | 4,282 | 83.7% | 0% |
| 2.8 times, and a refused first turn always tries three rings | 4,253 | 82.0% | 0% |

The last row sent gateways a third more messages. The runs at 2.8 times were scored from 30 to 60 s, which includes the time in which the doors first shut.

On four light rings with the finished head, 4,350 tokens/s a ring were 100.0% good. After a crowd of 4.15 times the traffic for 30 s, service was back in 20 s, against a target of 10.
Retries probably keep the rings full meanwhile, and a spread `Retry-After` makes them last longer. That was not tested alone.

Long conversations near capacity (`experiments/long_conversations.py 1.25`) used to slide from 90% good to 36%, as 22% of turns lost their cache. None loses it now.
They stay at 70 to 85%, but fell to 44 and 51% for one minute while doors were shut, and then recovered. With every turn pinned to its home, the old head gave 77%.

## Wrong guesses

- **That strain measures room.** The head paces streams near their target, so strain is 0.95 to 1.0 from 3,000 to 4,500 tokens/s. With room defined as under 0.97, rings with a quarter to spare took no turn.
  Below 1, spare capacity and the queue now decide.
- **That the head's own gap shows a sick ring.** Its estimate leaves pauses out on purpose, and read 1.0 beside healthy rings' 0.98. Strain now divides stream-seconds by tokens.
- **That a true mean gap is enough.** Routing then held the sick ring at exactly its target, where about half of its answers miss. So each answer that ends behind its deadline adds to the strain, as a late first token does.

## Smaller changes

- **A home is noted only by a head that has admitted the turn,** or when the turn ends. A refused turn used to forget its cache.
- **A conversation's key reaches past a greeting** of up to 256 characters. Until then each turn has its own key, and also looks up the last turn's.
- **Small bodies wait in order for the event loop's next turn.** They used to join the queue for large ones, where refusals took up to 30 s. My first bound was 3 s of wall time.
  On a starved machine that refused 289 of one burst of 500 as `gateway_full`, and failed a fault test. It is now 3 s of processor time, and the code is `overloaded`, as it was.
