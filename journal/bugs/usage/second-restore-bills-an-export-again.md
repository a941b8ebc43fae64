# A second restore billed exported usage again

Found by an independent tester, a model: `fixes-bills`, `second-restore-bills-an-export-again.py`.
[The fix for late logs](rebuilt-ledger-dates-a-late-log-afresh.md) caused it.

**How it showed.** A site was off during a restore and the next export, and back for a second restore. Up to 96 of its 160 exported tokens were billed again.

**Cause.** That export delayed the absent log from the backup's position, which includes what the lost ledger had exported.

**Fix.** An export notes no delay for a run that is not booked as far as the last loss of the store.

**Tests.** `test_a_host_that_was_off_during_the_first_of_two_restores_is_billed_once`, on real processes, and
`test_a_log_that_is_away_from_one_restore_to_the_next_is_in_one_bill`.

**Cost.** What no ledger had booked of such a log now falls in the exported period, as in 0.9.0, so one case of the second test is
expected to fail. The restored ledger does not know how far the lost one had read. Witnesses could store every run's position with
each export, which was not built.
