# Full disks on most nodes stopped reports of periods that were already final

Found by an independent tester, a model: part `fixes-store`, script `full-node-disks-stop-final-reports.py`.

**Cause.** Each repeat of an export waited for the nodes to store the newest mark.

**Fix.** The ledger notes in `usage_digests` that enough nodes have stored an export's hash and mark. The same lines then wait for nobody.
Another query of that period still waits, since no node has its hash.

**Test.** `test_a_final_period_is_reported_again_though_no_node_can_store_a_mark`.
