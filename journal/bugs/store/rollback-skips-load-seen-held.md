# After a restore, a rollback skipped a load that the backup had as a canary

Found by an independent tester, a model: `rollouts`, `rollback-skips-load-that-backup-saw-held.py`.

**How it showed.** A served, and B was held or placing at the backup. B took over, C was loaded, and the backup
was restored. `rollback` loaded A and exited 0.

**Cause.** Only numbers that the journal lacked were in doubt. It knew B, but not that B had taken over.

**Fix.** A load that is retired with no recorded outcome, in a journal that has missed something since, may have
taken over. `rollback` and the restoration do not choose past it.

**Tests.** `test_a_rollback_does_not_skip_a_load_whose_end_the_journal_missed` in
`tests/loader/test_succession_after_faults.py`.

**Cost and misses.** `rollback` also asks for a number if that canary had only been withdrawn, since the journal
cannot tell.
