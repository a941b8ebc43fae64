# A recovery that another loader finished had no halt, no gap and no doubt about keys

Found by an independent tester, a model: `operator2`, find 4, `cut-recovery-resumes-a-backup-in-silence.py` and `forget-resumes-a-backup-in-silence.py`. Release 0.14.0 has it too.

**How it showed.** A backup was restored on etcd, and the recovering loader's disk was slow just after the new era had begun. Another loader took over, and served the backup as if
nothing was lost. Keys that were confirmed after the backup answered another prompt with a 200. On PostgreSQL the same followed a `forget` of the holders,
if the backup was on a loader that did not have the turn.

**Cause.** A successor knew from the log that copies had been given up. But it halted only if it had the backup's file, an empty journal, or the consent in its own memory.

**Fix.** Both facts are now in the store. An era that `recover` begins has an odd number, and one that `forget` begins an even one. A leader halts if an odd era began after the journal's last record.
A restore into PostgreSQL makes the table `log_restored`. The flags in memory are gone.

**A wrong guess.** Our first fix halted after any era that was cut short, and on PostgreSQL after any start without most copies. It passed both scripts, but 9 of 200 simulated runs failed:
a sound store halted after a `forget`. We had wanted a field in the era's first record, but 0.14.0 reads that as a bare list of holders.

A second tester, a model, showed that the fix looked for a backup only in the term just before its own, so one more crash hid it
(`cut-forget-resumes-a-backup-in-silence.py`). Both ended when [`forget` ceased to start a backup at all](forget-drops-a-later-log-that-is-away.md).

**Test.** `test_a_loader_that_dies_as_it_gives_up_the_lost_copies_still_halts`, with no backup's file, and `test_a_backup_on_the_other_loader_is_not_resumed_by_forgetting_the_holders`.

**Cost.** Eras of 0.14.0 have either parity. If such a loader begins one and dies at once, a successor of 0.15.0 may halt without need, or go on as 0.14.0 would.
