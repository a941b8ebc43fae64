# A ring's only host kept its moved stages when it woke with no loader

Found by an independent tester, a model: part `ring`, script `lone-host-keeps-stages.py`.

**How it showed.** Both stage processes were still there 30 s after the host woke, with the standby in reach.

**Cause.** A host with no lease asks the next host of its ring, which here was itself.

**Fix.** A ring's only host keeps a link to its standbys, and asks them.

**Test.** `test_a_rings_only_host_that_wakes_with_no_loader_learns_of_its_move_from_the_standby`.

**Cost.** One more idle link for each standby of such a ring.
