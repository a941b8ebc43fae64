# A load that lost a host in the old one's drain left nothing to serve

What was left of `bugs/loads/late-failure-is-not-undone.md`. An independent tester, a model, added two cases of maintenance (`loader`:
`maintenance-brings-old-weights-back.py` and `undrain-sets-off-a-stale-restoration.py`).

**How it showed.** The new ring lost a host, and the old one's drain ended before the deadline. `load` exited 1, and the old
weights were not restored. The other way round, a new ring that was drained for maintenance and switched off did bring them back.
And a restoration onto drained hosts waited for `undrain`, and then replaced new weights that had long been healthy.

**Cause.** The load was recorded as complete when the old generation had gone, whether or not it answered. The undoing needed
an old ring that still drained, and did not ask whether either was drained for maintenance.

**Fix.** A load is not complete while none of its rings in service answers and something can be restored. It is undone at its
deadline if the hosts of an old ring are in contact and not drained. They must have been for half of the deadline, since after a power cut they
may only be the first to return. If the old rings need the lost host too, the load waits for it.

**Tests.** In `tests/loader/test_late_failures.py`: `test_a_load_that_dies_in_a_drain_is_undone_if_the_drain_ends_before_its_deadline`,
and those for a host that returns, a power cut and maintenance.

**Cost.** After a power cut in a drain, the load is undone if its hosts return over half a deadline later than the old ones.
