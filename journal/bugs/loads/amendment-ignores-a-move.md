# An amendment did not stop a move that it contradicted

Found by an independent tester, a model: `loader`, `amend-back-does-not-call-off-move.py`.

**How it showed.** Amending back to the first plan exited 0, and the stage then moved all the same.

**Cause.** The plan was compared with the hosts in force, and not with the move under way.

**Fix.** The amendment is refused, and names the move.

**Tests.** `test_an_amendment_is_refused_while_a_move_goes_elsewhere` in `tests/loader/test_placement.py`.

**Cost.** Not measured.
