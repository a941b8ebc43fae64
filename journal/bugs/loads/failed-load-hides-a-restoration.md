# After a failed load, a failed amendment retired the generation and loaded nothing

**Found by** an independent tester, a model (`t-core`: `failed-amendment-after-failed-load.py` and
`canary-blocks-undo-of-amendment.py`).

**How it showed.** Generation 1 served, and load 2 had failed or was unloaded. A swap by amendment then failed. The loader stopped
generation 1 in order to restore it, and never did. Beside a canary it undid nothing.

**Cause.** What is owed was read from the load with the highest number, but an amended load need not be that one. And a canary's
ring counted as one that answers.

**Fix.** An amended load that owes itself is restored if every later load has ended without taking over. A canary with no share does
not count as answering.

**Open.** The first fix went further, and was undone in two cases: [after a failed rollback](rejected-weights-are-restored.md),
and [beside a canary with a share](undo-destroys-a-canary.md).

**Tests.** `test_a_failed_amendment_is_undone_after_a_later_load_has_ended` and the next in `tests/loader/test_ways_back.py`
failed without the fix.

**Cost.** The restoration withdraws the canary, as any load does.
