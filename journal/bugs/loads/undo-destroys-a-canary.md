# The undo of an amendment withdrew a canary that answered everything

**Found by** an independent tester, a model (`u-loader`: `canary-lost-in-undo.py`).

**How it showed.** A canary had 100%, and the host of the amended generation died. The loader withdrew the canary for a
restoration that could not start, and `promote` was refused.

**Cause.** [An earlier fix](failed-load-hides-a-restoration.md) counted no canary as answering, and every load withdraws a
canary.

**Fix.** That is undone for a canary that has a share, and for any canary while no ring that would be restored could answer.

**Open.** Beside a canary with a small share the other requests find no ring, until the operator promotes it or loads a plan.

**Tests.** `test_a_failed_amendment_spares_a_canary_that_has_a_share_or_is_all_that_is_left` in `tests/loader/test_ways_back.py`
failed without the fix. The test after it is expected to fail.

**Cost.** The open case.
