# Unloaded weights started again after a cancelled swap

An independent tester, a model, found it (`fixes-loads`: `unloaded-weights-start-again.py`).
Generation 1 drained for a swap to 2. After `unload 2` and `unload 1`, generation 3 served the weights of 1.

**Cause.** The loader had saved 1 again as 3, and `unload` took that for an operator's later load of the same weights.

**Fix.** An `unload` also ends the loader's own copies of the generation, unless they have served.

**Tests.** `test_unloading_what_a_cancelled_swap_drains_ends_its_restoration` failed without the fix.
`tests/faults/test_cancelled_swaps.py` has the scene on real processes.

**Cost.** An operator who unloads the draining generation only to hasten its return now needs `rollback N`.
