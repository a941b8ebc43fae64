# The simulator's checker dated an unload too early

A run of fresh seeds found it: 725465700711, as "1800000015 loads 1800000012 again, which was rolled back or unloaded".

**How it showed.** Most copy holders were away. At 40.5 s a swap had failed and generation 12 was retired, so the loader restored
it as 15. At 46.8 s an operator unloaded 12, and the loader rightly stopped 15 with it. The log confirmed all this at 51.1 s.

**Cause.** The checker sees entries when they are confirmed. It took any tombstone of a generation whose unload had no copy for
that unload, since a later loader may learn of it only from nodes. Here the tombstone was 6 s older than the unload.

**Fix.** A tombstone counts as such an unload only if it was written after the unload was asked for. The product is unchanged.

**Test.** `test_a_restore_from_before_an_unload_may_be_confirmed_after_it`.
