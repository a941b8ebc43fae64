# A damaged total was in no status, and was backed up

An independent tester, which is a model, found it (`bills`, `damaged-total-passes-status-and-backup.py`).

Only a report checked the totals' stamps, and only its command heard of the damage. So good backups
could all be replaced before anyone knew.

A backup now checks the stamps, and damage that a report meets stays in `status` until the loader is restarted.
`test_a_damaged_total_fails_the_backup_and_stays_in_status_once_a_report_has_met_it` shows both.

**Cost.** Not measured.
