# After a failed rollback, the loader loaded the rejected weights again

**Found by** an independent tester, a model (`u-loader`: `failed-rollback-is-undone.py`).

**How it showed.** An amendment under `swap` had stopped the only ring, and the operator's rollback failed. The loader then
restored the generation that the operator had rejected.

**Cause.** [An earlier fix](failed-load-hides-a-restoration.md) looked past every load that had ended, and so past a failed
rollback.

**Fix.** That is undone for a generation that a rollback has rejected.

**Open.** Such a generation may serve on for long. If an amendment of it fails later, that is not undone either.

**Tests.** `test_weights_that_a_failed_rollback_rejected_are_not_restored` in `tests/loader/test_ways_back.py` failed without the
fix. The test after it is expected to fail.

**Cost.** Nothing answers until the operator loads a plan.
