# A late log was in no bill if it reached a restored loader first

Found by an independent tester, a model: `fixes-bills`, `late-log-is-read-before-its-delay.py`.

**How it showed.** A site that an export had missed joined a restored loader 3 s before the other nodes. Of 200 tokens, 80 were in no bill.

**Cause.** The ledger awaited [the witnesses' delays](rebuilt-ledger-dates-a-late-log-afresh.md) only once it knew of a loss.
With a backup it learns that from `recover`, and had read the logs by then.

**Fix.** While the loader is halted or awaits marks, or a loss is not accepted, the ledger reads no log until over half of the journal's
nodes have offered. A journal with no backup knows only the nodes that have joined, so it also waits for `recover`, and for a gateway,
which remembers the others. A cluster that has lost most of its nodes must bill again, so any `--accept` ends the wait.

**What failed.** At first `recover` ended the wait, and a journal with no backup did not wait at all. Both lost the log.

**Test.** `test_a_late_log_that_is_first_to_reach_a_restored_loader_is_in_the_next_bill`, on real processes.

**Left.** An operator can write off every witness, or with no backup `recover` without naming them.
`test_a_late_log_is_in_the_next_bill_though_its_witnesses_were_written_off` is expected to fail. While they are away, no fix is
possible. A log that was booked and exported before its node stopped leaves the same disk as one that missed the export. The first must
stay out of the next bill, the second must be in it, and reports are promised to be complete after `--accept`. If a witness returns
before the next export, booked usage could be dated again. That was not built: details drop each fact that another implies, so all
logs would have to be read again.

**Cost.** During the wait, usage is only on the nodes' disks, as with no loader, and `status` does not hear of trouble with those disks.
Reports list the waiting nodes as not having reported, and those gaps close at the first `--accept`.

**Since 0.11.0** this mechanism is gone: see [the ledger in the log](../../decisions/ledger-in-the-log.md).
