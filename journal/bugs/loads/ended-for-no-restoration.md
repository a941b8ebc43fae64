# A generation was ended for a restoration that was never made

**Found by** an independent tester, a model (`v-loader`: `ended-for-an-undo-never-made.py`).

**How it showed.** A generation served on after a failed rollback. An amendment swapped its ring, and a new host was down past the
deadline. The loader ended the generation, so the host's return mended nothing.

**Cause.** [Rejected weights are not restored](rejected-weights-are-restored.md), but the step that ends a generation in order
to restore it did not ask whether they were.

**Fix.** A rejected generation is not ended for that.

**Test.** `test_a_generation_that_is_not_to_be_restored_serves_once_its_new_ring_starts` in `tests/loader/test_ways_back.py` failed
without the fix.

**Cost.** None known.
