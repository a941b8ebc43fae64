# Bugs found by the fault tests and the drill

The fault tests and the history checker were written from the promises and the public interface,
while the serving code was being written apart from them. All figures here were taken on a 32-core
machine that was busy with other work.

No run found a wrong token, a mixed generation, a doubled stage or a row counted twice. What they
found lay in liveness, in resources, and in what is claimed after a disk is lost.

## In the product

| Bug | How it was found | Cause | Test |
|---|---|---|---|
| A stage that stalled for 5 s and recovered kept its ring down for 30 s, and was then restarted. | The checker's rule "healthy stage disturbed", in a test about something else. That test had passed once, and failed when its SIGSTOP happened to land in mid-batch. | A deadlock of two safeguards. The agent withheld laps while the batch was overdue, so the lease lapsed. The stage finished, held its output for want of a lease, and so stayed overdue. | `test_a_stage_that_stalls_in_mid_batch_for_longer_than_a_lease_just_carries_on` |
| `usage --request` gave 0 rows for an answered request, and called that complete. | A 7-minute drill, once it asked for usage in the midst of faults and not only at the end. | The loader came back with a disk from before a generation that had since been unloaded. The ledger noticed its loss, but marked only the generations that it knew, which left out the one that it had forgotten. | `test_a_ledger_that_missed_a_whole_generation_does_not_call_its_zero_complete` |
| After the same loss, a resend made `usage --request` call 12 of 204 rows complete. | A 10-minute drill, after the fix above. | The query skipped losses from before the request began, and took the resend for its beginning. Fixed: only an ending with no key dates a request. | `test_a_resend_does_not_hide_that_the_ledger_forgot_the_first_attempt` |
| Twenty clients that never read grew a gateway by 47 MB: about 80 bytes for each 7-byte token. | The memory limit of its test, which earlier runs had passed. | Text that is held back for a blocked connection was one string a token. Fixed: it is one byte array. | `test_clients_that_never_read_hold_nothing_up` |
| Under overload, the slow stage's host grew from 70 to 185 MB in two minutes. | The two-minute overload test, after a change of schedule. It had passed before. | Batches piled up in shared memory before the slow stage, about 2 MB a second. It reproduced at that commit, and went with the next changes to the schedule, one of which counts prompts in flight. | `test_two_minutes_at_three_times_what_a_slow_stage_allows` |
| After `unload`, agents kept a ring's shared memory mapped. | Reading `/proc/PID/maps` after the unload. | The variable of the loop that trims memory kept the last ring's alive. | `test_a_killed_agent_leaves_no_orphan_and_doubles_no_stage` |
| A 30,000-token prompt held another tenant's 20-token prompts for 9.9 s. Now 0.9 s. | A recorded figure that stood out. The test passed, since it asked only that they be answered. It now checks the order. | Tenants took turns by prompt, not by rows. | `test_a_flood_and_a_huge_prompt_starve_no_other_tenant` |
| After a 5 s cut, a healthy ring got no work for 73 s. Now under 2 s. | The cut test recorded a longest gap of 0.0 s for its second cut, so that cut had met no stream. | The stalled batches went into the ring's mean token gap, which then decayed only with idle probes. | `test_links_that_stall_or_break_lose_no_stream_and_no_row` records it |
| The head crashed with a division by zero as a ring with no delay came up. | Two fault tests failed in `up`. | A pace with no bulk turns. | Any test with no delay |
| A stage that was killed was reported as "the process died", so an operator could not tell why. | The test that a failed load gives the stage's own error. | The exit status was dropped. | `test_a_stage_that_crashes_at_every_start_fails_its_load_and_leaves_nothing` |

## One that became a stated limit

A 5-minute drill got two different answers for one `Idempotency-Key`. Between them the loader had come
back with an old SQLite disk, and a reload had happened. Only the store knows a key's generation, so
nothing can restore it. The guarantees now say so. The checker excuses that case alone (the client's
own key, and the store's disk lost between the two answers) and counts it in the verdict.

## Drills

| Cluster | Minutes | Faults | Answers checked | Result |
|---|---|---|---|---|
| Two small rings, SQLite | 1 | 25 | 1,739 | held |
| The same | 5 | 102 | 4,497 | the forgotten key |
| The same | 7 | 173 | 7,188 | the forgotten generation |
| The same, with cuts | 10 | 235 | 9,920 | the resend that hid a loss |
| The same | 2 | 26 | 3,164 | held |
| PostgreSQL and a standby | 10 | 244 | 11,274 | held |
| 100 clients, no disk lost, no unload | 10 | 201 | 27,522 | held, and no stream ended in an error |
| Tessaly | 4 | 25 | 1,240 | held |

All three violations needed the loader's only disk to be put back from an old copy.

## In the tests and the checker

- A drill stopped early when its `unload` asked for status while the loader was down.
- Four tests demanded no repeated rows under traffic that included resends, which run again.
- The paused-host tests had answers of up to 320 tokens at 0.4 s each, longer than their own drain.
- The checker took a used key with another body for the same request. It is refused with a 422, but
  its prompt may have run by then, and those rows are rightly counted.
- The checker cut a partial answer's reference by dropping invalid UTF-8, where the gateway replaces
  it. A drill of a model with random weights and byte tokens showed that. The stand-in never could.
- Copying a dead node's disk marked its fault as healed. The timeline showed it: a 5 s kill drawn as
  a blip.
- The picture also showed a generation that began after its successor, from a request that had
  waited 10 s for its first token.

## Choices

**Killing the loader at every write, with no hooks.** With PostgreSQL, a deferred trigger holds the
k-th commit on an advisory lock. The test kills the loader there, and then lets the commit through or
ends it, which gives both "durable but never acted on" and "lost". With SQLite, the test polls the
commit counter in the write-ahead log's index, so the kill follows the commit by a fraction of a
millisecond and the commands may or may not have left. A reload and an unload take 8 to 10 commits.

**Showing that a woken host starts no batch.** A stage that is paused in mid-batch may finish it, so
"no new rows" is too strict in general, and "one batch more" would hide a real fault. The test first
pauses a later host until the victim's stages are idle, stops them, and lets the ring's whole work
queue up for them. It wakes the stages a second before their agent, and requires their usage records
to stay the same to the byte. The suite has 9 of the 32 combinations. All 32 passed once, and the old
stages were gone 0.02 to 0.05 s after the wake.

**Usage from the clients' side.** A count from outside cannot be exact for hang-ups, or for retries
with a cached prefix, so the checker uses two bounds. The tests that need equality send only unique
prompts and finish every request, and the bounds then meet through any fault. At first the lower
bound applied only to reports that called themselves complete, which left nothing to check after one
wipe. It now applies whenever some disk in reach must still have the rows.

**Finding one cluster's processes.** Ancestry loses orphans, which are what a leak test looks for,
and a process title overwrites the environment. A working directory of its own survives both.

## A 30-minute drill, as a soak

`ringserve drill --seconds 1800` at `e8eaaeb`, seed 725883, on a busy machine: 393 faults, 44 complete
loads, 16 unloads and 39,848 whole answers. All five promises held, and no log has a traceback. Two
resends were answered anew after the loader's disk, with their keys, was put back from a copy. That is
the stated limit of a SQLite store. Only 70 of the 8,451 usage counts could be judged exactly, and the
rest between bounds.

| Median of each 5 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Memory of all processes, MiB | 415 | 406 | 418 | 412 | 397 | 414 |
| File descriptors | 380 | 382 | 386 | 383 | 383 | 390 |
| Shared memory, MiB | 67 | 46 | 56 | 57 | 40 | 45 |
| Disk, MiB | 7 | 10 | 13 | 14 | 16 | 18 |

Disk did not level off: the ledger keeps details for 7 days. The drill also restarts every node now and
then, so it would hide a slow leak in one process.

The drill's own check was still running after 6 minutes, because it scanned the whole history for every
report and generation. It was interrupted, and the saved history was judged with that fixed.
