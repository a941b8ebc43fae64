# `load` left stages on a host that no plan named

**Found by** an independent tester, a model (`commands`: `load-is-silent-about-a-replaced-host.py`).

**How it showed.** After `replace` and `rollback`, a load of the written plan exited 0, moved nothing and said nothing.

**Cause.** It compared with the plan as last written.

**Fix.** `loader/sameness.py` is the one judge for `load`, its wait and `check`. It compares with what is in force, and allows
only for the loader's own takeovers.

**Tests.** `test_a_load_puts_the_stages_of_a_replaced_host_back` in `tests/loader/test_same_load.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** After a `replace`, the unedited plan makes a new generation on the old host, or is refused while that is silent.
`--keep-hosts` joins.
