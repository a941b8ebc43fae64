# A rollback under `swap` stopped every ring in use if one was drained

**Found by** an independent tester, a model (`t-core`: `swap-rollback-beside-drained-ring.py`).

**How it showed.** No ring answered for 56 s, with no fault.

**Cause.** A rollback moves all rings once its first one serves. The drained ring was swapped first, and counted, though it takes
no request.

**Fix.** Only a ring that takes requests counts.

**Tests.** `test_a_rollback_under_swap_keeps_to_its_turns_until_a_ring_takes_requests` in `tests/loader/test_ways_back.py` failed
without the fix.

**Cost.** Such a rollback takes one turn more.
