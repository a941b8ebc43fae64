# A backup copied ledger rows that no report could read

A lead of an independent tester, a model, in the part `operator`. It had no script. I reproduced it by overwriting rows of a real ledger.

**How it showed.** The copy passed its checks though a request's details, a run's account or a ring was garbage. It could then replace a good backup.

**Cause.** SQLite does not look inside values, and of the ledger only the totals were checked.

**Fix.** Each such row of the copy is decoded. They have no checksum, so a change that still decodes is not noticed.

**Test.** `test_a_row_that_a_report_could_not_read_fails_the_backup`.

**Cost.** A backup decodes the details of every request, in a thread of the loader.
