# A record of the control plane under faults

## Problem

The intent and its reconciler, marks, births, several models and the replicated store were all new, and only their
authors had tested them. So a model that wrote none of them listed the documents' promises, recorded clients and
operators while nodes failed, and checked the record. [tests/record](../../tests/record/README.md) has the programs.

## Method

Each node has a network namespace, so a cut is silent. Two models get uneven chats, 30% of them with keys, and resends
by key and by id. A new key is bound twice a second, which shows when the store works. One operator for each model
loads, swaps, fails a load, holds a canary, rolls back and amends, and usage is exported every 10 s. A node that ends is
started again after a second. At the end every key is resent, and every complete export is made again.

| Promise | Check |
|---|---|
| An answer equals the reference | Text, finish and tokens against `ringserve reference`, on the weights that the operator loaded. A cut stream is a prefix |
| No older generation after a complete load or rollback | For each model, by the time of a request's first sending |
| One answer or a refusal | One id for each key, also at the last resend. A connection breaks only with its gateway |
| No stream notices the store | An error needs a failing host or gateway, or a swap. Only a key may be refused otherwise |
| No confirmed load is lost | Each is in the last `history`, with its weights, and no number comes twice |
| Usage is exact, and a closed period final | Each request's tokens, tenant and model. Rows exactly if it had one attempt, and else within bounds. Totals are sums. Exports repeat |
| The store neither halts nor needs a person | No log says so. After each directed case a load is saved, and the store becomes whole |

Not checked: that a 410 was due, a canary's share, that a default rollback picks the right weights, each layer's rows, and `recover`.

## Results

The machine's load average was 40 to 125 on 32 cores, and two to four clusters shared three of those.

| Run | Code | Faults | Requests | Whole answers | Bills, and exact rows | Found |
|---|---|---|---|---|---|---|
| SQLite, random, seed 11 | before | 20 | 1,672 | 997 | 810, 554 | 6 |
| Replicated, random, seed 21 | before | 32 | 3,015 | 1,732 | 1,535, 1,187 | 5 |
| `up` as `nobody`: stop, kill, blackout, old disks | with fixes 1 and 2 | 4 | 939 | 381 | 359, 315 | Two 429s before any fault, at a load average near 100 |
| Replicated, second faults, two runs | with fixes 1 and 2 | 11 | 909 | 602 | 441, 277 | 4, in both |
| Replicated, those cases again, and whole machines | all fixes | 7 | 1,249 | 665 | 600, 487 | Nothing |
| SQLite, random, seed 31 | all fixes | 17 | 1,403 | 717 | 599, 423 | `stage_slow` at the end |
| Replicated, random, seed 32 | all fixes | 19 | 1,637 | 979 | 823, 613 | Nothing new |

In none was an answer wrong, a key answered twice, a saved load lost, a bill wrong or an export changed. Three more directed
runs, which found 1 and 2 and woke a paused primary after 20 to 23.3 s, were stopped and not judged. No waking stuck the store.
We cannot tell the 429s or `stage_slow` from the busy machine. In the last two runs the judge also flagged `no_standby`:
in each case the plan's standby was running the other model's stages.

The longest time with no new key on the replicated store was 28.9 s, for a paused primary. A cut primary cost 24.8 s until a load was
saved, and its killed or paused machine 21.8 and 23.5 s. With all six members killed at once, on saturated cores, it was 37 and 44 s.

## What broke

| | Fault | Effect | The rule now |
|---|---|---|---|
| 1 | A blackout, and the primary's disk is old | It led again. Once the replicas could not follow and no commit returned. Once confirmed keys were lost and the loader halted | A primary whose log falls short of what it noted in etcd gives up its lock, and waits for another to lead |
| 2 | All start at once, and one etcd disk is old | The others rejected it, and `up` failed | A member that cannot run on its own disk joins as a new one |
| 3 | `up --replicated` is interrupted just after `initdb` | The roles were never made, so later starts waited without end | Each primary makes what is missing |
| 4 | Both replicas are out, and one copies the primary | The copy's stream confirmed commits, so loads were refused | A copy takes no slot, and so confirms nothing |
| 5 | An amendment names a lost host, which another model then uses | It exited 1, though its move succeeded | Fixed in the loader |
| 6 | The loader is cut off for 2 s at the end of a swap | The load settled with no trial | Fixed in the loader |
| 7 | A password such as `a@b?sslmode=c` | Errors named `b` as the host. 3 of 27 hostile URLs leaked | A bare `@` is refused in every setting but the user and passwords |

### The old primary

`primary_start_timeout: 0` hands over only if the replicas are up. Otherwise Patroni promotes whoever has the lock, with no comparison.

| Option | Why not |
|---|---|
| Compare positions in a `pre_promote` script | Crash recovery has by then moved the old log to its next file: 0/50000A0 against the replicas' 0/40E8E48. It would also slow every failover |
| A restarted primary never leads | With one replica gone for good, the other two would never start |
| Wait some seconds for the replicas | A machine that boots slowly would still cost commits |
| **Read the log before Patroni starts, against the position in etcd** | Chosen. It needs no replica and no timer. A copy that is under a second old passes, and is left to the marks |

## Rows that no answer explains

The store's fault test had seen 21 to 121 rows more than its answers had. By request, every answered one is exact. The rest have
no tokens and are `refused` or `unknown`: in a run of that test, two refused ones had 50 and 89 rows, beside 503s for keys
that could not be bound. A request runs while its key is being bound. The test now wants exact rows for each answer.

## Wrong guesses

- A killed server that never came back looked like a fault of Patroni. The recorder had not reaped it, and Patroni takes a zombie for a
  running server. That also left a replica missing at the end of seed 21. A container needs an init.
- For 4 we first set `wal-method: fetch`, which Patroni does not allow.
- `initdb` needs a user with a name, so a bare user id cannot run the store.
