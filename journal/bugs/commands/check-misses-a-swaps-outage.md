# `check` expected no outage from a swap that stopped all service

**Found by** an independent tester, a model (`commands`: `check-misses-a-swaps-outage.py`).

**How it showed.** With a ring drained, or a canary elsewhere, requests got 503 during the load.

**Cause.** The command compared two plans.

**Fix.** The loader judges it, by the rings that answer now and the new rings that are not drained.

**Tests.** `test_the_outage_of_a_swap_is_judged_by_the_rings_that_answer` in `tests/loader/test_outages.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** None known.
