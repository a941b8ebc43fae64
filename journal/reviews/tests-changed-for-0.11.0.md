# The tests that changed for 0.11.0

A model that wrote none of the changes read the tests' changes from `c4cf386d` to `974ca2a9`, and ran the old forms of the doubtful ones on the new code.
It judged the deleted tests of Patroni, the key logs, the old SQL store and pinning without a manifest mostly by their names.
It did not read `tests/migrate`, `tests/api` or the table of safeguards. Nobody else has checked what it restored.

## A promise had narrowed, and nothing said so

| Old test | Verdict |
|---|---|
| `test_a_witness_that_missed_two_rotations_keeps_a_snapshot_from_undoing_an_unload` | Its replacement adds three hosts, and waits for a confirmed unload. The old scene is **worse than in 0.10.0**: after one rotation and an old disk, an unload that only the gateway heard is undone, and its stages start. [Fixed since](../decisions/earlier-keys.md), and the scene is back. |
| Four tests of marks after a rotation, in `test_stolen_credentials.py` | The same cause: if every copy goes back, a mark from before a rotation halts nothing. Fixed likewise, with a test for each step. |
| `test_an_absent_node_whose_gap_is_accepted_is_listed_until_it_returns` and its twin | The design removes that listing. The changelog now says so. |
| `test_a_load_that_has_taken_over_since_the_backup_serves_on`, `test_a_ring_that_was_added_stays...` | After `recover`, a promoted canary serves only its old share, even 0%, and a removed ring starts again. The manual says so now, and both scenes are back. |

## Weaker or lost, and restored

All of these pass.

| Test | What had gone |
|---|---|
| `test_a_restored_backup_has_what_was_served_on_full_disks` | The holders restored the ledger, so no full disk's log was read again. A case now loses every copy. |
| `test_a_host_that_was_renamed_with_no_loader...` | It gained a `forget`, which is right for two nodes. With three it needs none. |
| `test_a_lost_key_costs_no_request...` | Its replacement retried every 503. `test_an_old_disk_of_the_loader_costs_no_keyed_request` allows none. |
| `test_late_dates.py`, `test_witnesses.py`, `test_rebuilt_exports.py` | No test on real processes had a late log, or a final period with most nodes off. Those and four more scenes are in `test_exports_stand.py`. |
| Three tests of weights | An index that leaves its folder, a small file that arrives damaged, and a server that ignores `Range`. The last is now refused at once, as the manual always required. |
| The advice on unsigned news, and the known issue of a takeover under a waiting loader | Both are back, the second as an expected failure. |

## Accepted

| Tests | Verdict |
|---|---|
| `test_disks.py`, `test_keys.py`, `test_billing.py`, `test_recover.py`, and the drill's checker | Stricter: an old or empty disk of the loader needs no `recover`, and excuses nothing. A resend with no cached count has a lower floor of rows, but a calm request that omits it still fails. |
| `test_keeper.py`, `test_reloads.py`, `test_pauses.py`, `test_loader_faults.py`, `test_waiting.py` | The same faults, aimed at the new files. |
| `test_standstills.py`, `test_spilling.py`, spare records | The spill is gone. `test_record_memory.py` has each loss. |
| Patroni's tests, `test_store.py`, `test_full_disk.py` | `tests/log` has their scenes on etcd and the log. The check that members do not run as root went with PostgreSQL. |
| `test_proxies.py`, thinking, spelling, stale manifests, the lease, `recover` from a backup | The design changes these promises, and the manual and the changelog say so. Most tests of `recover` now start from a fresh backup. |
| `test_random.py` | It was wrong: a standby that ran an old stage is checked only afterwards, as before. It still ends with no note. |
| `tests/outside`, now in `tests/record` | Read, and not run. Each old rule has a counterpart. One is looser: two nodes' gaps over a request excuse its rows. |

Each name of a test in the manual exists. Each of the 22 bugs has a passing test of its scene, or of a stated definition or limit.
Two pinned seeds of a lost host's gap [show nothing now](../decisions/the-log-in-the-simulator.md), so its test in `test_lost_store.py` is the evidence.

## Later changes

Another reader, who wrote none of them, read these. The two corrections are that reader's own.

| Change | Verdict |
|---|---|
| `_is_raced` in `tests/record/answers.py` | The manual allows a 409 `stream_resumed` where two sendings of one key overlap. But it also excused another tenant's or a changed request, which must never join the stream. Corrected. |
| `is_nameless` in `tests/record/bills.py` | Weaker than its comment: only requests with a line in the report counted towards each stage's fewest rows, so a nameless request's rows were owed nowhere. Corrected. |
| `keep_most_copies_off`, in six tests | Accepted. The changelog states the limit that a load waits while most copy holders are away. Each scene keeps its faults, limits and assertions, and `test_the_loaders_disk_alone_confirms_nothing` has the wait. They no longer show a load with most holders away, which 0.10.0 allowed. The test of a forgotten gateway checks the lease before these pauses, and not after. |
| The same in `test_the_loader_killed_after_each_of_12_placements` | Accepted, for the same reason. The same hosts are down, and the kills and assertions are unchanged. |
| `test_a_commit_that_gave_up_waiting_for_its_replica_has_not_succeeded`, deleted | Accepted. Copy holders confirm a commit now, and `test_a_failover_to_a_replica_that_lags_loses_nothing` has the promise. |
| `test_a_loader_stops_while_its_log_waits_for_a_frozen_server` | Accepted. It is the same fault on the table that is now used, and still waits until the loader is stuck. |
| `StoreDown`, `has_copy`, and no halt on a loader's first disk | Stricter. |

## Tests of leaked keys

A model that did not write [that change](../decisions/earlier-keys.md) read two of its three weakened tests, and accepts them.
Their thief cannot be told from the only witness of an unload, and 0.10.0 listed both as expected failures.
