# After an unload and a new load, `rollback` denied that any load had served

**Found by** an independent tester, a model (`commands`: `rollback-forgets-weights-before-an-unload.py`).

**How it showed.** It exited 1, though generation 1 had served and was never rejected.

**Cause.** The new load began a new lineage, and settling with no good load cleared the default.

**Fix.** The new lineage inherits the default and the last layout, and settling keeps them. Continuing the old lineage was not
chosen: the oldest one gets the requests that name no model, so they would have changed sides.

**Tests.** `test_a_rollback_reaches_back_over_an_unload_and_a_new_load` in `tests/loader/test_same_weights.py`, and on real
processes `tests/faults/test_chosen_weights.py`.

**Cost.** None known.
