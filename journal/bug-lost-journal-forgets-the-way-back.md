# A failed amendment was not undone if the journal was lost in its swap

**Found by** an independent tester, a model. It was a known issue.

**How it showed.** An amendment under `swap` had stopped every ring, the journal was lost, and the new rings failed. Nothing
answered.

**Cause.** Nodes do not remember retired rings, so the journal saw no ring that the swap had stopped.

**Fix.** If the journal has missed a part of the load, knows of no way back, and no ring serves, the rings of the last completion
come back. Gateways remember those.

**Tests.** `test_a_failed_amendment_is_undone_though_the_journal_was_lost_in_its_swap` in `tests/loader/test_ways_back.py` failed
without the fix. The next test shows that an amendment which starts after all is left alone.

**Cost.** If an amendment in between never completed, the rings that come back are older than those that served last.

**Still open.** A kept ring that is dead or drained still counts as serving, and so hides the way back after a lost journal. A reviewer, a model,
showed it on the core, and not on processes. No fix has been tried.
`test_a_failed_amendment_is_undone_beside_a_kept_ring_that_takes_no_request` is expected to fail where the journal is lost.
