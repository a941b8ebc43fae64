# An amendment of a rollback ignored `rings_at_a_time`

**Found by** an independent tester, a model (`t-core`: `amendment-after-rollback-stops-all-rings.py`).

**How it showed.** Under `swap` all three rings drained together, and clients got 503 for the whole drain.

**Cause.** A rollback moves all rings at once, since those that it replaces take no requests. That held for the generation's whole
life.

**Fix.** It does not hold while a ring that an amendment removed is serving or draining.

**Tests.** `test_an_amendment_of_a_rollback_moves_its_rings_in_turns` in `tests/loader/test_ways_back.py` failed without the fix.

**Cost.** Such an amendment takes as long as any other.
