# Long after a restore, a failed swap was not undone

Found by an independent tester, a model: `rollouts`, `no-restoration-after-a-restore.py`.

**How it showed.** A backup missed an aborted canary, and was restored. Later a swap failed beside another
canary, and nothing answered until an operator named a generation.

**Cause.** The missed number stayed in doubt unless the failing load directly followed the old one, though the
journal had seen the old one serve since.

**Fix.** Each new load marks the loads that serve, and are not in doubt, as having outlasted all that have
ended.

**Tests.** `test_a_swap_is_undone_if_the_old_weights_were_seen_to_outlast_a_restore` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
