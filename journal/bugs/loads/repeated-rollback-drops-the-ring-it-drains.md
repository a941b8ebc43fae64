# A repeated rollback drops a ring that the first one drains

**Found by** an independent tester, a model (`v-loader`: `repeated-rollback-drops-ring-it-drains.py`).

**How it shows.** An amendment replaces a ring by one on a free host. A rollback under `swap` comes before that serves, and drains
the old ring. If it is repeated, the second supersedes the first and lacks the ring.

**Cause.** `_making_room` counts a removed ring only if it shares a host with an added one.

**Fix.** None has been tried.

**Test.** `test_a_repeated_rollback_joins_the_first_while_that_drains_a_removed_ring` in `tests/loader/test_ways_back.py` is
expected to fail.
