# The tests that changed for 0.10.0

A model that wrote none of the changes read `780bd9d8..3826628d`, and ran the old forms of the doubtful tests on the new code.
It did not read files that only gained tests. Another model [has checked](loosened-and-flaky-tests.md#the-last-changes-to-tests-for-0100) what it restored.

## Weaker, and restored

| Test | Verdict |
|---|---|
| `test_a_ring_that_has_lost_a_host_for_good_is_not_drained` | A swap's crash had become an orderly stop. The old case fails: the wait is a fix's cost, and had no row. **Now an expected failure.** |
| `test_after_a_rotation_one_witness_keeps_an_old_store_from_undoing_an_unload[6]` | Dropped with its row, though the bug was only narrowed: stages run on, and a copy from before 0.10.0 does not halt. **An expected failure again.** |
| `test_a_manifest_is_stale_once_a_file_is_added_that_may_not_be_read` | It passes in an easier scene. The old one still fails, and is **the expected failure** `test_a_new_file_is_noticed_where_every_name_like_it_is_forbidden`. |
| `test_a_load_that_only_hosts_know_is_not_stopped...` | The new scene is needed, but it looked at one host only. It passes with the old assertions. |
| `test_an_old_disk_does_not_hide_a_commit...` | `PATIENCE_S` had been cut from 10 to 0.5. It passes with 10. |
| `test_numbers.py` | `10e99`, `5000`, and `5e3` under a bare `multipleOf` were gone. They pass. |
| `test_a_role_that_cannot_see_the_replicas_says_so` (0.9.0) | It shows a grant reaching a running loader again, and passes. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `seals_end` in `test_keeper.py` | The old search relied on holes. The new one starts where the stage's cache does, with the same damage and assertions. |
| `test_a_hung_stage_is_restarted...` | SIGSTOP is a pause, which must cause no restart. The limits are the same, and the fault excuses a shorter time. |
| `test_a_swap_waits_for_a_silent_gateway_for_as_long...` (removed) | Wrong: its head held nothing. Its replacement pauses for only 15 s, but also passed once with 50 s and event ids. |
| `test_a_resend_through_a_gateway_that_was_written_off...` | Wrong: a gateway refuses that resend. The new scene passes without its full disk, so the narrower row is right. |
| `test_a_resend_by_an_id_that_left_before_its_first_token...` | That id no longer leaves, and older ids keep an expected failure. The row named the removed test, and is mended. |
| Former expected failures: forged marks, a leaked key's halt, a late log, equal mirrors, a manifest of 0.8.0, `rsync`, a starved standby, an unplanned host, a crash before a swap | The old tests pass unchanged, the first three with the new made-up nodes. |
| Uneven experts, another ring's rows, whose copy counts | Their mocks give what the real callers now do. What is left of each bug has an expected failure. |
| `..._leaked_loader_s_key_retires_nothing` | The name is now an easier test's. The old one is still an expected failure, renamed. |
| `test_pace.py`, `test_echo.py`, `test_expiry.py`, `test_copy_on_write.py` | They asserted or excused the bug. A ring's held tokens are now measured, and may reach 1.5 times its limit. |
| `test_a_ring_that_stops_refuses_no_stream...` | **Its workload changed,** from 60 s to 70 s. That includes the old run, so it is stricter, and it still fails. |
| Simulator | `books.py` is stricter. `_expect_drains` gives a recovery from hosts the excuse that `--start-empty` had. |
| Other mocks, signatures and safeguards' entries | No assertion changed. Three entries name other tests; their mutations were not run here. |
| The two `-strict` scripts in `finds-of-0.10.0/replaced-weights` | Both report the bug on 0.8.0, and pass now. That of the failed fetch has an easier source, so it does not replace the original, which its author says still fails. |
| `test_sources.py` (0.9.0) | Three copies are looser, but the old limits are expected failures, with a row. |
| `test_disks.py`, `test_stage_process.py` (0.9.0) | As strict, but for the promoted server's replica, which [the last review](tests-changed-for-0.9.0.md) names. |

[`older-finds.patch`](older-finds.patch) was only read. Four of its scripts do not count as reruns: `failed-rollout` no longer reaches its mixed rings,
`k1` accepts a 410, `many-restarts` compares only CSV, and `refused-stays` has other limits. [Its record](loosened-and-flaky-tests.md) says so, and names a test for each.
