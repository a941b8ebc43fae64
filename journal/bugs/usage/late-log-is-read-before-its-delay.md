# A late log was in no bill if it reached a restored loader first

Found by an independent tester, a model: `fixes-bills`, `late-log-is-read-before-its-delay.py`.

**How it showed.** A site that an export had missed joined a restored loader 3 s before the other nodes. Of 200 tokens, 80 were in no bill.

**Cause.** The ledger awaited [the witnesses' delays](rebuilt-ledger-dates-a-late-log-afresh.md) only once it knew of a loss.
With a backup it learns that from `recover`, and had read the logs by then.

**Fix.** While the loader is halted or awaits marks, the ledger reads no log until over half of the journal's nodes have offered.

**Test.** `test_a_late_log_that_is_first_to_reach_a_restored_loader_is_in_the_next_bill`, on real processes.

**Left.** `recover` ends the wait, since a cluster that has lost most of its nodes must bill again. That case of the test is expected
to fail. By reading, a journal with no backup knows only the nodes that have joined, so it does not wait either. Dating booked
usage again when a delay comes would cover both, and was not tried.

**Cost.** During the wait, usage is only on the nodes' disks, as with no loader, and `status` does not hear of trouble with those disks.
