# A load that never had all traffic for good counted as the standing one

An independent tester, a model, found two ways (`core`: `drain-during-a-load-makes-it-standing.py` and
`unloaded-promotion-stays-standing.py`). One load failed on a ring whose host was drained. The other was a canary whose host
had died before `promote`. Afterwards `rollback` aimed at those weights, and a failed swap was not undone.

**Cause.** This round's rule: a load has taken over once its rings that do not rest serve in the journal. The fix for a
brief drain took back only a takeover that was noted after the failure.

**Fix.** A load that stopped before all its rings had served loses the mark once an older one answers. A promoted canary gets
it only when no older ring answers any more, which for a sound one is once its trials have passed.

**Tests.** `test_a_load_that_failed_beside_a_drained_host_is_no_default_once_that_returns` and
`test_a_dead_canary_that_was_promoted_has_not_taken_over`.

**Cost.** Not measured.
