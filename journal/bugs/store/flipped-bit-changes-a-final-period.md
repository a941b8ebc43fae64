# One flipped bit in the ledger's cache changed a final period

A model found it, as tester of 0.14.0.

**How it showed.** 37 rows became 101, and the period stayed `complete`.

**Cause.** Only totals had a stamp. Details, indexes and missing rows had no check.

**Fix.** The file has a checksum for each page, as the table of keys does. See [verified reads](../../decisions/verified-reads.md).

**Tests.** `test_a_loader_mends_each_of_its_damaged_files_and_answers_as_before`.

**Cost.** A booking syncs four times, where it synced once. The cache is built again once after an upgrade.
