# A node that was absent at a recovery had no gap

A lead of an independent tester, a model, in the part `bills`. Two more found it with `absent-nodes-have-no-gap.py`
(`clients`) and `absent-site-leaves-no-gap-after-recover.py` (`operator`).

**How it showed.** A gateway and a ring served on behind a partition while the store was recovered. A later period was
complete with none of their 40 tokens.

**Cause.** The ledger awaits runs, and the new journal knew only those nodes' names.

**Fix.** An account stands in for each named node that has no busy run. It ends when the node reports from a disk whose
logs reach back to the recovery.

**What failed.** With only that, both scripts still failed. They accept every gap, as an operator would, and later
periods then named nothing. So an accepted stand-in now stays in later reports' `accepted_gaps`.

**Tests.** `test_a_node_that_was_absent_at_a_recovery_has_a_gap`,
`test_a_gateway_that_is_away_during_a_recovery_is_awaited`.

**Cost.** One more gap to accept for each such node that is gone, even an idle standby.
