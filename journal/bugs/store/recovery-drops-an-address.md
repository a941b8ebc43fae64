# `recover` took down a ring whose host only the loader could not reach

Found by an independent tester, a model: part `operator`, script `recover-breaks-the-ring-of-an-absent-host.py`.

**Cause.** The absent host was enrolled with no address, or a backup's old one, so the other nodes dropped their links to it.

**Fix.** Its address comes from the signed assignments of the nodes in contact, where they are newer than the journal.

**Test.** `test_a_recovery_keeps_the_address_of_a_host_that_only_the_loader_cannot_reach`.

**Cost.** None.
