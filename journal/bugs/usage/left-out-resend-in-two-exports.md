# A left-out resend moved between exports

An independent tester, which is a model, found it (`bills`, `left-out-resends-move-between-exports.py`).

**How it showed.** A rebuilt ledger billed a left-out resend. An older backup was restored and then lost, and the same tokens were in a
second complete export. Also, a late resend that was cut before its first token made two exports differ after a rebuild.

**Cause.** The restored ledger wrote a second note with no end, which overrode the first one's date. The cut resend had its rows counted,
and then taken back.

**Fix.** A ledger that leaves a resend out keeps the journal's note of it, if that has a date in a period that was closed.
A cut resend is [known for one from its start](prompt-resend-by-id-never-billed.md).

**Test.** `test_a_restored_backup_does_not_have_a_resend_billed_in_a_second_period`.

**Cost.** While the backup is in use it lacks those tokens, and refuses the export that had them. Speed was not measured.
