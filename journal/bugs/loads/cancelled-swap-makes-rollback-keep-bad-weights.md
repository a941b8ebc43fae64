# After a cancelled swap, `rollback` kept the bad weights

An independent tester, a model, found it (`core`: `cancelled-swap-makes-rollback-keep-bad-weights.py`). The command exited 0, and said
that it was a rollback already.

**Cause.** Restoring the ring that the swap had stopped counted as the loader's own rollback, which an operator's then joins. The rule for
loads that change only the plan did not apply, since `unload` had cleared the intent's pointer to the load.

**Fix.** That load is looked up among the ended ones. The default stays if it never served, or changed only the plan.

**Test.** `test_a_cancelled_swap_leaves_the_default_of_rollback_alone` failed without the fix.

**Cost.** None known.
