# After a recovery, a host that lost power has no gap of its own

The simulator found it, at seeds 280879759855 and 280879768525 of 10,000 fresh ones.

**How it showed.** Just after a `recover`: "usage has 575 of the 675 rows", and "443 of the 466".

**Cause.** A host lost power, and with it rows that it had not logged. The journal was put back to a time when that run was idle, so the host got no
gap in its own name. The recovery's gap spans those rows and must be accepted, so the report does not pass for complete. But it names only the store,
though every node is back, and so hides which host's rows are gone.

**Not kept.** [A patch](../../experiments/excuse_rows_under_a_recoverys_gap.patch) let the checker excuse just those rows. That is less strict, so the checker stays as it was.

**Fix.** After a recovery, the ledger believes no word of the journal that a run was idle before it.

**Test.** `test_a_host_that_lost_power_has_a_gap_though_the_journal_forgot_its_work`.
