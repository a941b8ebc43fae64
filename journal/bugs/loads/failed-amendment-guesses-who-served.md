# A failed amendment guessed which rings had served last

**Found by** an independent tester (a model) of the loader: `pause-undoes-two-amendments.py`,
`failed-amendment-restores-a-stale-ring.py` and `second-amendment-loses-the-way-back.py`.

**How it showed.** Under `swap`, after an amendment that never completed because one added ring was late, a 35 s pause failed the
generation and brought a removed ring back. That was a regression. A second amendment that failed restored a ring whose host was gone,
or, if the load had never been complete, nothing.

**Cause.** The loader took the rings of the last completion for those that served last, and with no completion compared sequence numbers.

**Fix.** The state keeps `LiveLoad.served_last`. An amendment adds the rings that serve when it is made. Removed rings leave the set
once a new ring takes requests, no ring is awaited, or the load completes. An amendment is undone only if it has stopped a ring in
that set, and the set is what comes back.

**Rejected.** To undo only if every ring that served was removed: a kept ring whose host is dead would make the outage last. So a
failed swap beside a kept ring is still undone once that ring has not answered for 30 s.

**Tests.** `tests/loader/test_late_failures.py`, from `test_a_pause_undoes_no_amendment_of_which_one_new_ring_has_served` on.

**Cost.** Snapshots have format 10, so the first start replays the journal. Once one new ring has served, the amendment is not undone
even if that ring's host is then lost. No cost was timed.
