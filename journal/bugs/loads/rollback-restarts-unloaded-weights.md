# `rollback` started unloaded weights that had been loaded twice

**Found by** an independent tester, a model (`loader`: `rollback-restarts-unloaded-weights.py`).

**How it showed.** Good weights, bad ones, the bad ones with a second ring, `unload`, `rollback`: the bad weights answered.

**Cause.** Each load counted as new weights, so the default of `rollback` moved to the first load of the bad ones, and `unload`
cleared pointers by number.

**Fix.** `loader/ways_back.py` compares digests. A load of the same bytes keeps the default. An unload also clears every way back
to an earlier load of those bytes, unless that one still serves. The suggested fix, one `release` for equal pins, was not taken: a
rollback could then never undo a change of plan alone.

**What failed.** The first version also rejected bytes that a later load had named. Seed 261 of the simulator showed it: that load
then failed with no way back.

A tester of the fix, a model, found two more faults (`fixes-loads`). The unload of a swap that had never served ended the model, so
only a load that has served now rejects its bytes. And `rollback` kept the bad weights if their second load was held, pending or
failed. I had left that on purpose, guessing that the operator meant to cancel the load. One rule now covers every outcome.

**Tests.** `test_weights_that_were_loaded_twice_do_not_start_again_after_an_unload` in `tests/loader/test_same_weights.py`, and on
real processes `tests/faults/test_chosen_weights.py`.

**Cost.** An unload made under 0.8.0 is not judged again.
