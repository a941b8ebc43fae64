# A canary's failed amendment was never undone

**Found by** an independent tester, a model (`commands`: `canary-amendment-is-never-undone.py`).

**How it showed.** The failed ring stayed in the plan, and `promote` then ended the canary.

**Cause.** The intent had no way back for a canary.

**Fix.** `Intent.canary_before` is one, until the added rings are proven. `promote` waits for the outcome.

**Tests.** `test_a_canarys_failed_amendment_is_undone_and_it_can_be_promoted` in `tests/loader/test_failed_canaries.py`, and on
real processes `tests/faults/test_chosen_weights.py`.

**Cost.** A new field in the journal, with a default.
