# `load --keep-hosts` was refused with the advice to pass `--keep-hosts`

A lead from an independent tester, a model: part `t-record`, in a random run. I did not reproduce the race.

**Cause.** The command reads the running hosts and then sends its plan. If a move ends in between, the plan names a lost
host. The refusal is right and changes nothing, but the loader cannot tell that the option was given.

**Fix.** The message also says to run the command again in that case. The race itself stays.

**Test.** `test_a_later_load_does_not_walk_back_onto_a_replaced_host_in_silence` in `tests/loader/test_moves.py`.

**Cost.** None.
