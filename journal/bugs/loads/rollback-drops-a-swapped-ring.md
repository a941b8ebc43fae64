# A rollback during an amendment under `swap` dropped the ring that was being swapped

**Found by** an independent tester, a model (`t-core`: `rollback-in-swap-amendment-drops-a-ring.py`).

**How it showed.** The rollback had one ring less. Beside a drained ring nothing answered, and the command exited 0.

**Cause.** Today's rings had a removed ring only while it served, and an added one only once it had served.

**Fix.** They also have a ring that was stopped for one which has yet to serve: while it drains, and afterwards if no other ring
would take requests.

**Open.** Once that ring has gone and another answers, it is left out. The amendment may have failed long ago because one of its
hosts died, and a rollback must not wait for that host.

**Tests.** `test_a_rollback_keeps_the_ring_that_an_amendment_is_swapping` in `tests/loader/test_ways_back.py` failed without the
fix. The test after it is expected to fail.

**Cost.** None known.
