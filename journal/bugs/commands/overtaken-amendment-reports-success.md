# An amendment that another had overtaken exited 0

**Found by** an independent tester, a model (`commands`: `overtaken-amendment-reports-success.py`).

**How it showed.** Its ring was removed before it served.

**Cause.** The wait named only the generation.

**Fix.** It carries the plan, and fails once the generation has another. A plain `load` does the same.

**Tests.** `test_an_amendment_that_another_overtakes_fails` in `tests/loader/test_same_load.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** A `load` whose stuck ring someone amends away exits 1, though the amended plan serves.
