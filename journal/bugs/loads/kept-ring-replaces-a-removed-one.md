# A removed ring was retired at once if it shared a host with a kept one

**Found by** an independent tester, a model (`t-core`: `removed-ring-drains-before-added-serves.py`).

**How it showed.** With `rings_at_a_time` or `swap`, the added ring lacked the weights, and yet the removed ring was gone for
good.

**Cause.** Any serving ring on one of its hosts counted as its successor.

**Fix.** A ring that served before the plan's latest revision is no successor of a serving ring of its own generation.

**Tests.** `test_a_kept_ring_is_no_successor_of_a_removed_one_that_shares_its_host` in `tests/loader/test_ways_back.py` failed
without the fix.

**Cost.** A removed ring with no successor drains last.
