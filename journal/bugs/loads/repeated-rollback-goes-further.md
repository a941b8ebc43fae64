# A failed rollback, repeated, went one load further back

Found by an independent tester, a model: `rollouts`, `repeated-rollback-goes-further-back.py`.

**How it showed.** B served and C was a canary. `rollback` to B failed on a paused host. The same command then
loaded A, and exited 0.

**Cause.** The first try had withdrawn C and was gone itself, so B looked like the load to undo.

**Fix.** If the last load is a rollback that failed, and was not unloaded, its target is the default.

**Tests.** `test_a_rollback_of_a_canary_that_failed_keeps_its_target` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
