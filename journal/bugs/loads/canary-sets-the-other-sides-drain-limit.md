# A canary's `drain_s` applied to the other generation

**Found by** an independent tester, a model (`commands`: `canary-sets-the-other-sides-drain-limit.py`).

**How it showed.** `drain` of the serving ring gave up after the canary's 2 s, and `abort` ignored them.

**Cause.** The limit came from the model's newest plan.

**Fix.** Held rings go by their own plan, and the others by the wanted one.

**What failed.** At first a withdrawn canary kept its own limit too, and held up an urgent swap. A tester of the fix, a model, found
that (`fixes-loads`). The load that withdraws it now rules.

**Tests.** `test_a_canarys_drain_limit_is_for_its_own_rings` in `tests/loader/test_failed_canaries.py`.

**Cost.** None known.
