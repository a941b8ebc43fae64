# After a cancelled load, `rollback` skipped the good weights

An independent tester, a model, found it (`fixes-loads`: `rollback-skips-the-good-weights.py`).
A swap from B to C served on one of two rings. After a load of D was cancelled, `rollback` loaded A.

**Cause.** [An earlier fix](cancelled-swap-makes-rollback-keep-bad-weights.md) caused it. That asked only whether the unloaded
generation had served, and overlooked the one that it had superseded.

**Fix.** The default stays only if no other weights have served since the good load. A canary's do not count.

**Tests.** `test_a_cancelled_load_leaves_the_way_back_from_weights_that_serve_on_one_ring` failed without the fix.
`tests/faults/test_cancelled_swaps.py` has the scene on real processes.

**Cost.** None known.
