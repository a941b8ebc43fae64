# An undone amendment kept its limits

**Found by** an independent tester, a model (`loader`: `undone-amendment-stays-in-force.py`).

**How it showed.** `history` said undone, the old plan was joined, and requests got 429.

**Cause.** The way back got the amendment's settings at once, but kept the old written plan, on which `load` joined.

**Fix.** The whole amendment is undone, but for moves that were made. `loader/sameness.py` is the one judge for `load`, its wait
and `check`. It compares with what is in force, and allows only for the loader's own takeovers.

**What failed.** I first left the way back wholly untouched. The exhaustive check found that a ring which the amendment had
started on another host then ran where no plan said.

**Tests.** `test_an_amendment_is_undone_with_its_limits_and_standbys` in `tests/loader/test_same_load.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** None known.
