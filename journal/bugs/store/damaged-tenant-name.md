# A backup copied a tenant's damaged name

An independent tester, which is a model, found it (`t-operator`, `backup-passes-with-a-row-that-stops-reports.py`).

**How it showed.** With one bit of a name flipped, `backup` succeeded, and every report by tenant failed. A flip that left
valid text would have billed under another name.

**Cause.** The backup's check left that table out, and reports only decoded the name.

**Fix.** A tenant's number is the hash of its name, so both now compare the two.

**Test.** `test_a_damaged_name_of_a_tenant_is_in_no_backup_and_no_report`.

**Cost.** One hash for each line of a report. It was not measured.
