# `load` confirmed a plan whose move had failed

**Found by** an independent tester, a model (`loader`: `load-confirms-a-move-that-failed.py`).

**How it showed.** It said that the generation had the plan, with the stages on other hosts.

**Cause.** It compared with the plan as last written.

**Fix.** `loader/sameness.py` is the one judge for `load`, its wait and `check`. It compares with what is in force, and allows
only for the loader's own takeovers.

**What failed.** At first a load during its own amendment's move made a new generation. A tester of the fix, a model, found that
(`fixes-loads`). It now waits for the move's outcome.

**Tests.** `test_a_load_places_the_plan_whose_move_failed` in `tests/loader/test_same_load.py`.

**Cost.** None known.
