# A standby's fault ended a restoration

Found by an independent tester, a model: `rollouts`, `standby-fault-ends-restoration.py`.

**How it showed.** The standby had only the new weights. The swap failed, and so did the restoration and
`rollback`, though the ring's own hosts had the old weights. Nothing answered.

**Cause.** Any node's fault ended a rollback, even when nothing else could answer.

**Fix.** Such a rollback needs no standby, and names a faulty one in a note. One ring's error ends it only once
the other rings, but for drained ones, have started.

**Tests.** `test_a_restoration_needs_no_standby` and
`test_one_rings_error_does_not_keep_a_restoration_from_the_others` in
`tests/loader/test_succession_after_faults.py`.

**Cost and misses.** The command learns of a ring's error later. The ring at fault stays out until the next load
or rollback.
