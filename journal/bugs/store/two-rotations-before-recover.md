# Two rotations before `recover` lost the running load

Found by an independent tester, a model: part `operator`, script `two-rotations-before-recover-lock-all-nodes-out.py`.

**Cause.** `recover` took a memory that it could not verify for none.

**Fix.** It refuses while more nodes claim unverified news than have a verified memory. What runs serves on, until `--plan` replaces it.
The tester proposed to count the nodes that are turned away. That misses a cluster with no tombstone, whose nodes are let in.

**Rejected.** Believing the dropped key, by which a thief could choose what is recovered.

**Cost.** The way on takes an outage: each such node restarts without its `assignment.json`, and `--plan` loads the model again.
A gateway's memo outlives that file, so `--plan` no longer waits for one that is turned away.

**Test.** `test_two_rotations_before_a_recovery_stop_no_load_unasked`.
