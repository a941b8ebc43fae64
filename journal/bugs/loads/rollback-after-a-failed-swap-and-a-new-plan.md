# After a failed swap and a change of plan, `rollback` reloaded the serving weights

An independent tester, a model, found it (`fixes-loads`: `rollback-after-a-failed-swap-and-a-new-plan.py`).
A and B were loaded, a swap to C failed, and B got another `cache_rows`. `rollback` swapped B for B.

**Cause.** One pointer held two facts. `intent.fall_back` pointed `previous` at B, so that an operator's rollback would join the
loader's, and the pointer to A was lost.

**Fix.** The loader's rollback leaves `previous` alone, and sets `Intent.fell_back`. An operator's rollback joins it until another load
settles. `unload` and `recover` clear `previous` as before.

**What else was weighed.** Looking A up among the ended loads would be unsafe: once nothing points at A, `unload` records nothing of
it, so unloaded weights could start unnamed. A second pointer would have needed the care that `previous` gets in six places.

**Tests.** `test_rollback_passes_over_a_change_of_plan_that_follows_a_failed_swap` failed without the fix. So did
`test_rollback_passes_over_a_change_of_plan_after_a_failed_swap`, on real processes.

**Cost.** The intent has one more field, with a default, so old journals open unchanged. If an earlier release made the loader's
rollback, A is lost already and must be named. Nodes keep A's weights for longer.
