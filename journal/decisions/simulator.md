# The simulator: what it found, what it missed, and what it excuses

Every figure here is simulated. [docs/internals/simulator.md](../../docs/internals/simulator.md) says what a run does.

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
| `unload` named no host, yet a replaced machine and a paused gateway woke and answered from that generation | Seed 4016740. It was first taken for a limit and excused | It names a host whose name has moved until the ring is silenced |
| After a lost journal, a superseded load was neither advanced nor stopped while the newer one was stuck, so its command waited for ever | Seeds 7048980 and 7082247 | The loader supersedes again an older load that has no serving ring. One that partly serves can still wait |

The drain and the amendment were each found twice in 40,000 runs, and the last two only in the long
runs below, so the 600 runs of the test suite would most likely never have met them. The drain, the
amendment and the superseded load have unit tests.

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
| `unload` cannot name a host that the journal never knew | Hosts with any stage that the present journal lacks | Hosts of that generation, also between a stage's restarts |
| `unload` hears only one of two machines with one name | Any name with two machines | Only if a machine that the loader was not hearing has missed the retirement. It excuses stages left, and no answer |
| A fence on one of two such machines | Never counted, even once both knew or one had died | Counts from that moment |
| A ring lost with the journal | Took the loader's word, and dropped all placement checks for the generation | Only if no node has described the ring since the loss. The other rings stay checked, unless the lost one ever ran |
| An undrain lost with the journal | New | Only if neither the restored copy nor the host's disk had it |
| An unload or a fence lost with the journal | New | Only once no journal, agent or gateway has a copy |

## The long runs

**The aim of 100,000 passing runs on one commit was not met.** Each attempt took fresh seeds.

| Commit | First seed | Runs | Failed | Cause |
|---|---|---|---|---|
| b5c51e8 | 3000000 | 75,000 | 3027407 | Stated limit with no excuse yet: an unload that no node heard of |
| c282d50 | 4000000 | 25,000 | 4016740 | Product bug, above |
| 138e3c9 | 5000000 | 60,000 | 5053729 | Stated limit, excused too narrowly: an unknown host between a stage's restarts |
| 570cae4 | 7000000 | 100,000 | 7013859 | Stated limit with no excuse yet: a fence that no node had stored |
| | | | 7048980, 7082247 | Product bug, above |
| d6f2520 | 9000000 | 3,000 | None | Has all the fixes |

Each failing seed passes on its own commit with its fix added. None gave a wrong token or a wrong
count. A new kind turned up about every 50,000 runs, all but one after a lost journal, so more
probably remain there.

The run on 570cae4 covered 617 simulated hours, and reached:

| What | Times |
|---|---|
| abort failure | 12 |
| abort unloaded | 2,618 |
| agent fenced by a gateway | 1,231 |
| agent fenced by a peer | 8,559 |
| amend failure | 38,102 |
| amend saved | 20,574 |
| batch not started for want of a lease | 2,425 |
| cut | 58,365 |
| delay | 58,339 |
| drain done | 44,033 |
| drain failure | 14,614 |
| empty disk | 32,477 |
| epoch closed | 130,370 |
| key bound elsewhere | 11,115 |
| kill of a gateway | 45,999 |
| kill of a loader | 44,869 |
| kill of a stage | 30,676 |
| kill of an agent | 48,618 |
| limit: fence on one of two machines | 4,789 |
| limit: ring lost with the journal | 5 |
| limit: undrain lost with the journal | 4 |
| limit: unload lost with the journal | 14 |
| limit: unload with a host that the journal never knew | 369 |
| limit: unload with two machines of one name | 3,655 |
| loader deposed | 2,878 |
| old disk | 32,570 |
| old or lost journal | 12,121 |
| one-way cut | 58,123 |
| other weights | 58,532 |
| other weights refused | 22,749 |
| output held for want of a lease | 5,447 |
| pause | 48,106 |
| pause of a gateway | 58,165 |
| pause of a loader | 58,222 |
| pause of a stage | 30,935 |
| pause of an agent alone | 58,358 |
| pause of the store | 58,423 |
| pause with a frozen clock | 48,153 |
| power loss | 81,546 |
| promote failure | 789 |
| promote saved | 2,942 |
| prompt tokens cached | 23,979,328 |
| replaced while paused | 34,710 |
| request broken | 406,282 |
| request complete | 2,505,875 |
| request error generation_retired | 27,453 |
| request error stalled | 2,608 |
| request hung_up | 248,543 |
| request refused generation_retired | 50,103 |
| request refused no_ring | 730,280 |
| request refused overloaded | 217,714 |
| request refused stalled | 16,176 |
| request refused store_unavailable | 32,721 |
| request started over on another generation | 4,825 |
| reset | 58,324 |
| rows repeated | 37,696,516 |
| save failure | 33,264 |
| save saved | 342,455 |
| session lost | 66,689 |
| session overloaded | 244,952 |
| slow | 58,754 |
| slow done | 95,144 |
| slow failure | 22,364 |
| stale rows run under a frozen clock | 155 |
| stale tokens refused by a gateway | 476 |
| stream replayed | 59,969 |
| undrain done | 53,591 |
| undrain failure | 72 |
| unload unloaded | 58,125 |
| wait failure | 147,896 |
| wait settled | 197,498 |

## The first clean 100,000

At `4154764`, seeds 12,000,000 to 12,099,999 all passed. Earlier commits met a new kind of failure
about every 50,000 runs, so one clean set does not show that none is left.

## Two lines under one hash

Seed 76768331103 broke the rule that no two usage lines have one `id`. A request ran 23 rows in generation 1 and 23 in
generation 2, and no gateway reported it, so both lines had its hash. The rule was wrong, and the product right:

- A row is (generation, request, position), and is booked to its own generation. One merged line would misplace 23 rows.
- [The manual](../../docs/reference/usage.md) lets a request start over, and gives an unreported one a hash. `--request HASH` lists each generation.
- Putting the generation into the hash would change reports that were already final.

The rule now allows just this case: each line that shares a hash must have exactly the rows that ran in its generation.
It also refuses two things that the old rule passed: a completion's id on another generation's line, and one request under
both its id and its hash. Eight forged reports test it.

## Fresh seeds under `recover`

The first 2,065 fresh seeds passed, with excuses that were wider than the stated limits. With narrower ones, and with renames, 8 of
the next 8,219 failed. Three were the product's, and five were the simulator's own.

- **What was for good no longer is.** `recover` takes one assignment whole, so a node may have seen later news than it. A head that had
  handed over never served again, and the other hosts refused its placement new epochs (551476251216). Reading for the same mistake found
  it in the gateway, where a ring's state could only rise. Giving every ring a new placement at a recovery would also cure the first,
  but would replay every stream. So nodes follow the newest assignment, and only tombstones are permanent. No seed had shown the
  gateway's bug, since no rule asked whether gateways can use the rings. One now does.
- **A standby list is no proof of recovery.** A new load inherited a spare from a list that no target kept up (678936156856), and one
  that an operator had replaced (678936158706). Only a host that the loader gave up is inherited now, and only from a target's ring.
- **A wrong guess.** The first excuse for a number that returns dropped every load that was asked for before the loss. That included one
  which the operator repeated afterwards, and two seeds failed on it.

Of 10,000 more from 894215507654, at `a4eaf20`, one failed, and the rule was wrong (894215517572). A swap stopped a ring while one of
its hosts was lost, and an unload brought the ring back. The rule asked that all its processes be new, but the lost host had not
heard of the stop. Now a process may remain, only on a host that has been out of touch since before the load ended. A review found that the
first wording also excused a slow link and a later pause.
