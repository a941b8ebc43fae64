# The log of a gateway that restarted behind a partition was in no bill after a restore

Found by an independent tester, a model: `last-operator`, `late-log-of-a-restarted-gateway.py`.

**How it showed.** A gateway was cut off from the loader, crashed, restarted and served. Its gap was accepted, the period exported, and
a backup restored. Of 193 tokens, 40 were exported and none was in the next period.

**Cause.** An export [delayed](rebuilt-ledger-dates-a-late-log-afresh.md) only the runs that its ledger knew. The new run had met no loader.

**Fix.** An export also notes a delay under the name of each node that is away. It covers that node's runs which have no delay of their
own, from the last export's end or the end of its last closed run. [A recovery](second-restore-bills-an-export-again.md) needs the same.

**Tests.** `test_a_late_log_of_a_run_that_no_loader_had_met_is_in_the_next_bill`, and
`test_a_node_that_serves_beside_its_written_off_run_is_billed_once_and_piles_up_no_delays`.
On real processes, `test_a_gateway_that_restarted_with_no_loader_and_missed_an_export_is_in_the_next_bill`.

**Cost.** While a gap of an absent node is accepted, each export reads every run's account once.
