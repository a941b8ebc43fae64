# Usage: exact counts without a log of rows

> Partly overturned: [the usage log](usage-log.md) replaced its gaps and its token counts.

Figures are from a 32-core machine that other work kept at a load of 10 to 75, so they are
pessimistic and vary by a few tens of percent.

## The problem

Each row must count once through retries, resends, dead processes and lost disks. The fleet has
768,000 open (session, stage) ranges and closes 17,000 a second, and a stage can spare microseconds.

## The record is the queue

Our first plan had three stores on a host: a table of seats in the stage's mapping, a log of
ranges displaced from it, and a spool of reports in the agent. It was dropped on paper. Each
hand-over needed its own crash argument, the spool needed an fsync, and a table for all 16,384 seats
reserves 1 GB for 1,000 idle stages.

What was built is one growing array. An entry has a word that only the stage writes and one that
only the agent writes, and it is owed while they differ. A loader outage and an agent's death then
need no code at all, and there is no lock for a stopped process to hold.

| Step | Cost |
|---|---|
| A batch of 256 rows, no new session | 4 µs |
| With one new session | 18 µs |
| With 256 new sessions, up to the limit of 4 million owed | 56 µs median, 54 ms at worst (the search for free entries) |
| The agent takes or confirms 2,048 entries | 60 µs median, 0.2 ms at p99 |
| 250 idle reporters with 1,000 records, and the ledger, in one process | 0.02 cores |

A test harvests between every two bytecodes of the writer. It fails if marks lose their per-session
high half, or if a seated entry may be reused: both were tried.

On a full disk the stage could stop, or serve on and flag the loss. It serves on, because later
stages usually prove the rows anyway.

## An attempt is a staircase

Rows pass layers in order, so a report from a late layer implies every earlier one. Keeping only the
reports that nothing implies leaves one step for most attempts, at 12 stages or 1,000. Inference for
a lost host is then no special case: it is the only way that anything is counted. Steps are in
layers, not stage indexes, so rings with different splits compare directly. The head records what
comes back as the last stage's rows, which covers the loss of the last host.

The ledger never needs to know that a request has ended. Its contribution is a function of the facts
known, and totals take the difference. Ties go to the attempt that began first, not the one that was
reported first, so that the result does not depend on order. Four deliberate faults in the rule were
each caught by the comparison with a row-by-row model.

Two traps were found by thinking about expiry, before any test:

- A repeat that arrives after its details have gone would count twice. Sequence numbers do not help,
  since a host that was off for a week reports, for the first time, rows that its neighbours have
  already proved. So ranges older than the expired details are refused, and the report says so.
- A client that resends one request without end makes each report cost more. Attempts that hold no
  credit move to a side table, and only their sum stays.

## A thread, not a process

The fear was that Python in the ledger would starve the loader through the GIL.
`experiments/ledger_load.py` drives the real service over stub links, with SQLite and 100 tenants:

| Load | Ledger thread | Loop's lag, p99 / worst | Confirmed within |
|---|---|---|---|
| Saturate, 6,000 stage-sessions/s | 8% | 6 / 32 ms | 0.4 s |
| One ring of 1,000 stages, 17,000/s | 9% | 5 / 50 ms | 0.4 s |
| 83 rings, 17,000/s | 35% | 9 / 66 ms | 0.7 s |
| The same, loop half busy | 32% | 14 / 59 ms | 1.3 s |
| The same, 5 million requests already kept | 39% | 10 / 68 ms | 1.2 s |
| Three times the fleet, 51,000/s | 92% | 51 / 82 ms | 2.9 s |

The loader's shortest deadline is over 2 s, so a child process, with its orphans and its memory, was
not built. A request takes about 290 bytes. PostgreSQL's speed, and a ledger at its limit of 30
million requests, were not measured.

## The steady state was not the hard case

A query at the fleet's peak collects all 768,000 open ranges at once. With 498 real reporters in one
process, the last reports waited longer than the agents' 10 s limit. 289 links were dialled again,
the answer was incomplete, and the next query could not even connect.

- The ledger now says that a report is pending, so only silence ends a link: complete, in 23 s.
- A profile showed each request read 6.7 times, because its ring's hosts fell in different
  transactions. Waiting reports are now grouped by ring: 10 to 12 s.
- The slow timer would have sent the same flood every minute. It is now jittered, and covers only
  sessions over a minute old.

## Knowing what is missing

| Loss | How it shows |
|---|---|
| Empty disk | A new random disk id |
| A folder copied into place | The birth time of an anchor, which no copy keeps |
| An old snapshot | A report number that the ledger has already seen |
| Power | A new boot id with no clean stop before it |
| A volume that was cut off and mounted again | A new inode for its entry under `/sys/fs`. Checked on a loop device: the same in a new mount namespace, different after a remount |
| An old or lost ledger | A host holds a confirmation that the ledger does not remember |
| The same, with the hosts away or forgetful too | A running gateway has had more confirmations than the ledger remembers |
| A disk lost before its first report | The first disk to report is younger than the ring that served there |

The last two were added later. What is still unnoticed is in `docs/reference/usage.md`. Making every query wait
for every known host after a loader's start would close the second of those, and was rejected: one
dead spare host would then make all reports incomplete.

Only rings that have served put their hosts in debt. Otherwise one failed load with a misspelt host
would leave every later report incomplete.

## A replaced machine that is still on

An independent check replaced a frozen machine under its name, woke it, and got answers through a
stale gateway while totals said `complete`. The ledger had treated a new disk as an instant: a gap up
to the moment it was noticed. Reading for the whole kind found three more holes. The ledger let only
one process report under a name, chosen apart from the one that the loader commands, so the machine
doing the work could be the one locked out. A disk that came back after another looked like a lost
ledger. And a ring retired over an hour before the range was not waited for, although a gateway that
is cut off can use it for ever.

| Option | Verdict |
|---|---|
| Sum each request's "the gateway got more tokens than the rows explain" into the totals | Rejected on paper. The stale gateway cannot report either, its outcomes die with it, and under load some outcome always arrives before its rows. |
| Keep the gap open until the generation retires | Sound, but one power loss would fail `--require-complete` until the next reload. |
| End it once every gateway has the new address | Not enough. A host advertises its name by default, so a successor can have the same address while old connections live on. |
| End it once all who hand the host work name its present incarnation | Chosen. Heartbeats to the ledger carry the incarnation behind each link. |

"No link" is no evidence, because the earlier machine may only be paused. The price is that a dead
gateway keeps such a gap open until it is forgotten.

The simulator had only fed the accounting every range at the end, so it could not see any of this. It
now runs the real ledger in memory. With the fix taken out, 600 runs first passed: a random victim
rarely has a whole ring on its side of the cut. With the fault aimed at a ring, 3 of 600 fail without
the fix, and none with it. Longer runs then found two holes in the fix itself. An idle second agent is
ignored, so that one started by mistake leaves no gap; with two idle successors both were ignored, and
the machine that had run the rows was not missed (2 of 4,000 runs). And a machine replaced while its
ring was being placed owed nothing yet, so it got no gap, and then served (2 of 2,000 runs that were
weighted towards replacements). Debts now begin with placing.

## A bound that a soak can reach

The first soak's disk grew from 7 to 18 MiB. The ledger did have a limit of 30 million requests, but
it was fixed, and gave way to a floor of 6 hours. The floor could not just be lowered: ranges up to
20 minutes past the expired details were refused, to allow for clocks that were 10 minutes off. Clocks
are now corrected from one minute, which makes that margin 3 minutes and the floor 10. A session that
outlives the floor keeps its details, and still counts. Over the limit, only the excess goes. Before,
a whole batch went, and one resent request in it could pull the horizon up to the floor.

Two soaks of 30 minutes and 16 reloads ran on a busy machine. The figures are medians by quarter.

| | 19 requests a second | 31 a second, one gateway |
|---|---|---|
| Disk, MiB | 11.9, 14.8, 15.4, 15.4 | 12.8, 16.2, 17.6, 18.2 |
| Descriptors | 364, 365, 365, 365 | 388, 386, 386, 385 |
| Shared memory, MiB | 36.4, 37.0, 36.3, 38.0 | 50.4, 48.3, 47.6, 47.8 |
| Memory, MiB | All: 267, 274, 280, 284 | Loader 26.9 to 29.1, stages 83.3 to 83.7, **six agents 81.8, 86.8, 90.3, 93.6, gateway 19.8, 23.0, 26.9, 29.8** |

Both failed. The first convicted shared memory, which swings from load to load with no trend, and let
the sum of all memory hide each role's. The judge now takes each role alone and allows a level's own
spread, which is also all that let the second's disk pass. The second also asked for details that it
had told the ledger to drop, and convicted their absence; that was the tool's mistake.

Two more soaks, with 40 and 160 clients, failed on the same two roles. Of the agents, only the heads
grew. Python's live blocks and `malloc`'s bytes in use were level in the gateway, but the free bytes amid
its heap rose by a MiB a minute. So nothing leaked there, and each node now calls `malloc_trim` every 20 s.
The same look found a real leak: a cycle kept each retired generation's tokenizer, and the gateway's
collector had not run once.

| MiB by quarter, 40 clients | Before | After (`0078de5`) |
|---|---|---|
| Six agents | 84.5, 87.9, 91.0, 93.8 | 79.8, 81.5, 82.3, 82.9 |
| Gateway | 20.3, 23.9, 27.7, 29.6 | 19.5, 21.8, 24.4, 25.3 |
| Disk | 13.4, 17.9, 18.5, 18.6 | 13.6, 17.8, 18.8, 19.1 |

That soak passed, with 16 reloads and 64,617 answers, but the gateway only just: its memory of
conversations fills late at that load. The soak with 160 clients and 216,070 answers passed too: the
gateway went 24.9, 30.0, 30.5, 30.8, where it had reached 52. Its disk (18.9, 31.7, 33.4, 34.5) passed
only within its own spread.

## A full disk

A stage could not start without a new file. A ballast file, deleted at need, was rejected on paper:
whatever filled the disk gets the space first. Spare records are renamed into use, and blanked and
renamed back once reported. Blanking is synced, or a power loss could show old ranges under another
generation's label. Every record now starts as a 256 KiB spare, since one of 8 KiB held 112 sessions
and could not grow on a full disk.

## A ring that ends on its head's host

The head keeps a second record of what came back, so that the last stage has a witness. We had not
considered a plan that puts both on one host. [Finding 31](../reviews/independent-checks.md#the-sixth-check-repeated)
showed that host's loss taking its last stages' unreported rows. The report said that it was incomplete.

| Option | Against it |
|---|---|
| Infer the rows from the gateway's count of tokens | Outcomes are best effort, and name no attempt, so the credit to a ring would be a guess. |
| Infer from a stream's next row that its last one went all the way round | A record does not know where the prompt ends, so its format would change. Each answer's last row stays unknown. |
| Let laps carry the returned ranges to the next host | The last quarter of a second stays unknown. |
| **Send the results to the head by way of another host, which records them first** | Chosen, since it is exact. It adds a round trip to such rings. |
| Let the head go on at once, and hold back only the tokens until the other host answers | No round trip in the lap, but a second queue that must be ordered with every other message to a gateway, and dropped with its epoch. |

That host is the ring's *notary*. In other rings the head is, so there is one rule: results go from the
last stage to the notary, and from there to the head. We had expected the notary to need its own copy of
the tables. The head has them on the same host as the last stage, so they travel with the results, and
the notary keeps no state. An agent of 0.3.0 would drop such a message. So the notary marks each lap, an
older agent drops the mark by not knowing it, and an epoch takes the detour only if its first lap had it.

The simulator had skipped these records as "never lost here", which is why it could not see the fault. It
now requires that the notary has recorded a batch before its tokens leave. On real processes, the old
code showed 5,147 of 10,257 rows at the last layers, and the new code shows all.

On a busy machine, one stream on such a ring took 102.5, 101.7 and 103.0 ms a token, against 103.1, 100.4
and 100.0 without the detour. One pair of chat runs near 3,930 tokens/s was 99.9% and 100% good.

The second record used to be optional: an agent that could not open it went on in silence. Now the
host's stages do not start without it.

## Usage that can never be booked

A host keeps usage of a load that the ledger does not know, and reports say so. We had assumed that the
loader would learn of the load in the end. It never does if the load had ended when the journal was lost,
so [every later report was incomplete](../reviews/independent-checks.md#the-seventh-check). Deleting such records was
no option, since they are the only copy. The gap now ends at the newest range that was refused.

That narrowing at first made two reports wrongly complete, which a second reader found before release.
The ledger knows the newest range only if it has seen them all. An agent of 0.3.0 stops at the first
refusal, and any agent may stall amid a backlog. In both cases the gap now reaches to the present.

## Bugs

After an upgrade on separate machines, three hosts were said to have lost power. Nothing in that code
differed between the two commits. The anchor was then a file's change time, and the deployment guide
runs `chown -R` on the state folder, which sets it even when the owner stays. That reproduces the
report. The commands of that run were not kept, so it is the likely cause, not a proven one. The
anchor is now the birth time of a symbolic link. A plain file's would not do: `cp -a` over the folder
writes into it, and the old copy would pass.

The fault drill got `complete: true` and 0 rows for an answered request. It had put back a loader's
disk from before that request's generation. The gap for a lost ledger ran up to the newest generation
that the ledger knew, which leaves out exactly what it has forgotten, and with no debts a query
waited for nobody. The gap now has no upper end until a later load is saved. An unknown generation
is itself a gap, and a ledger is trusted only after some host has reported to it. One hole stays: if
only hosts that did nothing since the copy are up, and every gateway has restarted, nobody reveals
the loss until another host returns.

The link's two tasks first ran in an `asyncio.TaskGroup`. When a cancellation arrived together with a
broken link, the group raised the link's error and dropped the cancellation, and the reporter dialled
on for ever. Three tests hung, and a dump of the tasks showed one that was cancelling and dialling.
