# A `replace` that failed for one ring did not say that others had moved

**Found by** an independent tester, a model (`commands`, with no script).

**How it showed.** Three rings had moved, and the error named only the fourth.

**Cause.** The error knew only of moves that were still under way.

**Fix.** It names the rings that have moved.

**Tests.** `test_a_replace_that_fails_for_one_ring_names_those_that_have_moved` in `tests/loader/test_same_load.py`.

**Cost.** None known.
