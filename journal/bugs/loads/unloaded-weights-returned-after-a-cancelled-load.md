# `rollback` started unloaded weights after a later load of them was cancelled

Found by an independent tester, a model: `core`, `unloaded-weights-return-after-a-cancelled-load.py`.

**How it showed.** Generations 1 to 3 had the same weights. With 3 pending, the operator unloaded 2 and then 3. A bare
`rollback` started them again.

**Cause.** An unload kept the ways back to its weights while a later load named them, and cancelling that load cleared
nothing.

**Fix.** Only the place where that later load's failure leads is kept, and cancelling the load clears it too. The
script's own case already passed with [the fix for old journals](../upgrades/rollback-kept-the-old-default.md), but a
cancelled swap still restored the weights.

**What else was weighed or tried.** Clearing every way back, as the tester suggested, left a failed swap of the same
weights with nothing to restore. An existing test showed it.

**Tests.** `test_weights_that_were_unloaded_beside_a_later_load_of_them_stay_unloaded`,
`test_cancelling_a_swap_restores_no_weights_that_were_unloaded_beside_it`.

**Cost.** None.
