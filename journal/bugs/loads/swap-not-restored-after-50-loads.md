# After 50 loads, a failed swap was not undone

Found by an independent tester, a model: `loader`, `swap-not-restored-after-50-loads.py`.

**How it showed.** Nothing was restored, and clients got 503.

**Cause.** Failed loads left the history of 50 first, so the one that said what was owed left at once.

**Fix.** The last 50 loads are kept, and besides them the last 50 that took over.

**Tests.** `test_a_failed_swap_is_undone_when_the_history_is_full` in `tests/loader/test_last_ring.py`.

**Cost and misses.** A snapshot may hold up to 100 plans.
