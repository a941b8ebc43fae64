# The simulator: what it found, what it missed, and what it excuses

Every figure here is simulated. [docs/simulator.md](../docs/simulator.md) says what a run does.

## The problem

The promises fail, if at all, where three or four faults overlap in a certain order. A test on real
processes takes seconds and tries one order that someone thought of. So the cores take time and
randomness as inputs, and one thread plays about 20 simulated seconds of faults on them in a quarter
of a real second. The aim was 100,000 runs in a row on one commit, with every failure understood.

The same history checker judges the simulator and the real drills. That paid: two of its own errors,
below, showed up only in simulated runs.

## Bugs that it found in the product

| Bug | How it showed | Fix |
|---|---|---|
| `unload` after a restored journal did not name a paused host | In the first 3,500 runs | It names every known host that has not caught up with this loader |
| A machine that took over a host's name counted as silencing a one-host ring, while a cut-off gateway kept confirming the old machine | Later batches | `witnesses`: a name that has moved proves nothing |
| A load could complete without naming a ring that was lost with the journal | Later batches | It names the ring as missing |
| An old journal revived a drain that had been undone | 2 runs: a healed cluster answered `no_ring`, and a load on one failed | Nodes remember the latest drain or undrain of each name, and the loader merges them |
| A ring added by a `swap` amendment waited for ever if a host had once lacked the weights | 2 runs never converged | The loader asks the host again 10 s after each refusal |

The last two were each found twice in 40,000 runs, so the 600 runs of the test suite would most
likely never have met them. Each now has a unit test.

The manual had listed drains among the things that a lost journal takes with it, with the advice to
repeat them. That overlooked the other direction, in which a restored copy brings back a drain and
stops all service. Three designs were weighed, and only the last was built:

- State it as a limit. Rejected, since the nodes can remember drains as they do rings.
- Send gateways the whole drained set with one date. But then any new order on an old journal makes
  the whole stale set the newest.
- One dated order for each name. Gateways keep them all, and an agent only its own, so nothing grows
  with the square of the fleet. An order that changes nothing must be journaled too, or a node that
  returns later would bring back the one before it.

## What it missed

- **A deadlock after a stage stalled in mid-batch.** The stage was restarted as hung, and that came
  within the 150 s that a run has to converge. The simulator sees wrong results, but hardly slow ones.
- **A division by zero on fast rings.** Its costs were all slow and exact. They now vary.

## Failures that were wrong expectations

About 1 run in 1,500 failed at first, and most of those were not the product's fault. Each was
replayed on its own commit before it was put in a group.

| Failure | Runs | Cause | Now |
|---|---|---|---|
| Rows counted twice | 4 | The checker took a generation to run nothing after `unload` returned, even when that had named unconfirmed hosts. A cut-off gateway still used them. The ledger matched the rows that really ran | The bound ends at a confirmed unload, a newer complete load, or convergence |
| Stranded stage | 3 | The run called the cluster settled in the moment between a ring's retirement and its hosts hearing of it | Settled also means that no stage of a retired ring is left |
| A batch after the ring's fence | 6 | All on one-host rings, where the fence had reached one of two machines with the same name | A host is fenced once all its machines are |
| Missing stage | 1 | A ring that only a paused host had been sent was lost with the journal | Excused for that ring alone |

Reading the checker for the first of these showed a hole in the other direction. It looked for stale
answers only if a generation's first retirement was a load, so an earlier `unload` hid them. It now
looks after any newer complete load.

## Excuses

An excuse that is wider than its limit hides bugs, so the first ones were reviewed apart from their
writing. They now stand together in `proof/simulator/limits.py`, and each is counted.

| Limit | As first written | After the review |
|---|---|---|
| `unload` cannot name a host that the journal never knew | Hosts with stages that the present journal lacks | The same |
| `unload` hears only one of two machines with one name | Any name with two machines | Only if a machine that the loader was not hearing has missed the retirement |
| A fence on one of two such machines | Never counted, even once both knew or one had died | Counts from that moment |
| A ring lost with the journal | Took the loader's word, and dropped all placement checks for the generation | Only if no node has described the ring since the loss. The other rings stay checked, unless the lost one ever ran |
| An undrain lost with the journal | New | Only if neither the restored copy nor the host's disk had it |

