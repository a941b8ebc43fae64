# A repeated `undrain` failed

**Found by** an independent tester, a model (`commands`: `repeated-undrain-fails.py`).

**How it showed.** It exited 1 if the ring had left the plan.

**Cause.** The ring was known only while it was drained.

**Fix.** `undrain` also knows the rings and hosts of recent loads.

**Tests.** `test_an_undrain_can_be_repeated_after_its_ring_has_left_the_plan` in `tests/loader/test_same_load.py`.

**Cost.** None known.
