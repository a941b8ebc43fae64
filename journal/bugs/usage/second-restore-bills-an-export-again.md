# A second restore billed exported usage again

Found by an independent tester, a model: `fixes-bills`, `second-restore-bills-an-export-again.py`.
[The fix for late logs](rebuilt-ledger-dates-a-late-log-afresh.md) caused it.

**How it showed.** A site was off during a restore and the next export, and back for a second restore. Up to 96 of its 160 exported tokens were billed again.

**Cause.** That export delayed the absent log from the backup's position, which includes what the lost ledger had exported.

**Fix.** Witnesses also keep the end of the last export. For a log that has been away since a loss, an export delays only the facts
that are dated from that end on, since no earlier export can have had them. A like delay, under the node's name, covers its runs that
the restored ledger never knew.

**What failed.** The first fix noted no delay for such a log. What no ledger had booked of it then fell in the exported period, and
so in no bill.

**Options that were not built.** Witnesses could store every run's position with each export. That grows with the cluster, and says
nothing of the facts that were booked but dated after the export's end.

**Tests.** `test_a_host_that_was_off_during_the_first_of_two_restores_is_billed_once`, on real processes,
`test_a_log_that_is_away_from_one_restore_to_the_next_is_in_one_bill` and
`test_of_a_log_that_is_away_only_what_follows_the_last_export_is_put_off`.

**Cost.** A delay has one more field. If neither the backup nor a witness has the last export's end, as for an export of 0.9.0 that
followed the backup, such a log is billed again. The manual says that of any log that comes after a recovery's gap was accepted.
