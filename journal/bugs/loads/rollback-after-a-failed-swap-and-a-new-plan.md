# After a failed swap and a change of plan, `rollback` reloads the serving weights

An independent tester, a model, found it (`fixes-loads`: `rollback-after-a-failed-swap-and-a-new-plan.py`).
A and B were loaded, a swap to C failed, and B got another `cache_rows`. `rollback` swapped B for B. It is still open.

**Cause.** `intent.fall_back` points `previous` at B, so that an operator's rollback joins the loader's. The pointer to A is lost.

**No fix was attempted.** Looking A up among the ended loads would be unsafe: once nothing points at A, `unload` records nothing of
it, so unloaded weights could start unnamed. A fix must keep both pointers in the intent, which changes the journal's format, or
keep `previous` and work out the join from the failed load.

**Test.** `test_rollback_passes_over_a_change_of_plan_that_follows_a_failed_swap` is expected to fail.
