# `up v7.toml` served v8 after an interrupted `up v8.toml`

Found by an independent tester, a model: part `operator`, script `up-serves-the-interrupted-plan.py`.

**How it showed.** `up` said "resuming generation 2", and the weights of the interrupted command served.

**Cause.** The digest of the last plan was replaced only once the new load had settled, but that load is saved
first.

**Fix.** The digest is cleared before the save, so whichever plan is given next is loaded, or joined.

**Test.** `test_the_plan_of_an_interrupted_up_is_not_resumed_in_place_of_the_one_given`.

**Cost.** One more synced write at a load.
