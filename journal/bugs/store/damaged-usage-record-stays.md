# A damaged usage record in the loader's log was never mended

A model found it, as tester of 0.14.0.

**How it showed.** `ledger_down` lasted through three restarts.

**Cause.** Only the ledger's process read those records, and it could not tell the loader.

**Fix.** The ledger tells its loader, which sets the copy aside. Loaders also read their whole copy every hour, as holders do. The ledger no longer takes the log's
damage for its own cache's.

**Tests.** `test_a_loader_mends_each_of_its_damaged_files_and_answers_as_before`.
