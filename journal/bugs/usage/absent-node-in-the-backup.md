# Reports dropped an absent node's accepted gap if the backup had its run

Found by an independent tester, a model, in the part `operator`, with `absent-node-in-the-backup-is-not-listed.py`.

**How it showed.** A later period was final with 96 of 154 tokens, and listed no accepted gap.

**Cause.** Only stand-ins were listed, and a run that the journal has gets none.

**Fix.** A recovery marks such a run, and it is listed until it reports.

**Tests.** `test_an_absent_node_whose_gap_is_accepted_is_listed_until_it_returns`.

**Options that were not built.** A stand-in for every node would give each two gaps to accept.

**Cost.** None.
