# A failed load stranded the generation that served

Found by an independent tester, a model: `loader`, `failed-load-strands-serving-generation.py`.

**How it showed.** B served while A drained, and a load of C failed. B could never be amended, and a later
rollback skipped it.

**Cause.** Saving C stopped every load that was not complete, even one that had all the traffic.

**Fix.** A load that has taken over is not stopped. It goes on if the later one fails.

**Tests.** `test_a_load_that_took_over_outlives_a_later_one_that_fails` in `tests/loader/test_succession.py`.

**Cost.** Not measured.
