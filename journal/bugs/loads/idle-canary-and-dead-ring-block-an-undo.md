# A canary with no share and a dead ring keep a failed amendment from being undone

**Found by** an independent tester, a model (`v-loader`: `idle-canary-and-dead-ring.py`).

**How it shows.** An amendment under `swap` keeps a dead ring, stops the other, and fails beside a canary with no share. Nothing is
undone, though the stopped ring's host is healthy.

**Cause.** `could_answer` is asked before the restoration is owed, so it sees the kept ring, and not the one that would come back.

**Fix.** None has been tried.

**Test.** `test_a_failed_amendment_is_undone_beside_a_dead_ring_and_a_canary_with_no_share` in `tests/loader/test_ways_back.py` is
expected to fail.
