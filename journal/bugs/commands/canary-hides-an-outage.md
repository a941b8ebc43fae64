# A canary hid an outage from `status --check`

**Found by** an independent tester, a model (`commands`: `canary-hides-an-outage.py`).

**How it showed.** It exited 0 or 3 while every request got 503.

**Cause.** A healthy held ring counted as answering if any unheld ring was in the state of serving, even a broken one.

**Fix.** `Review.answering` alone says which rings can answer, for `status`, `check` and `drain`.

**Tests.** `test_a_canary_hides_no_outage` in `tests/loader/test_outages.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** None known.
