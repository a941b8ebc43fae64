# What a failed load had fetched was deleted

**Found by** an independent tester, a model (`loader`: `failed-fetch-is-thrown-away.py`).

**How it showed.** All 64 MB were sent again, where 14 were missing.

**Cause.** A failed load counted as old weights, and exceeded their budget.

**Fix.** Each model's newest load, if it has failed, is outside the budget. It goes last, and only for room.

**Tests.** `test_what_a_failed_load_fetched_is_kept_with_no_budget` in `tests/weights/test_mending.py`.

**Cost.** That disk space, until the model's next load.
