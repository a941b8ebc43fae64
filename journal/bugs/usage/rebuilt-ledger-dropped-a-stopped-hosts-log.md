# A rebuilt ledger dropped the log of a stopped host that returned days later

An independent tester (a model; operator's tools, `rebuilt-ledger-drops-a-stopped-hosts-log.py`) found it. Hosts stopped in order, the ledger
was lost, and they returned after two days. Their rows of over 7 days were dropped, with a gap. Under `--keep`, 35 minutes were enough.

**Cause.** Expiry waited only for runs that might be alive. A run that had ended, or had a successor, was taken to have lost its log.

**Fix.** Expiry also waits for each run that is behind the ledger's last loss, for 35 days from that loss, and for the earlier runs of a node whose
new run has yet to report. Accepting the gap ends the wait. Waiting for every dead run was rejected: one power loss would keep 35 days of details for good.

**Test.** `tests/usage/test_awaited_logs.py`.

**Cost.** After a loss or restore, the ledger can hold 35 days of details, beyond `--keep`, until the gaps are accepted. The gap of such a run still
says that its host lost power or its disk.
