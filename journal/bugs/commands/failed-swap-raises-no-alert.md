# A swap that failed and was restored raised no alert

**Found by** an independent tester, a model (`commands`: `failed-swap-raises-no-alert.py`).

**How it showed.** Only `history` told of it.

**Cause.** The note went by the newest load, which was the loader's own. Its hour also counted from the save.

**Fix.** It goes by an operator's newest load, and counts from the failure.

**Tests.** `test_a_swap_that_failed_and_was_restored_has_a_note` in `tests/loader/test_outages.py`.

**Cost.** A new field in snapshots, with a default.
