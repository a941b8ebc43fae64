# A second failed load brought rejected weights back

**Found by** an independent tester, a model (`v-loader`: `rejected-after-second-failure.py`).

**How it showed.** An amendment under `swap` had stopped the only ring. A rollback failed, and so did the next load. The loader then
restored the rejected generation.

**Cause.** A generation counted as having served on after its rollback failed, though none of its rings served.

**Fix.** It counts so only if a ring of it is in the state `serving`, which a dead or drained one may be. Otherwise the loader tries
the rollback's weights again.

**Test.** `test_rejected_weights_are_not_restored_after_another_failed_load` in `tests/loader/test_ways_back.py` failed without the
fix.

**Cost.** If a new ring of that generation starts afterwards, a later failed load still goes back to the rollback's weights.
