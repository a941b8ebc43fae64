# A backup of a history that `recover` gave up erased bills from every copy

A model found it, as tester of the first fixes for 0.15.0.

**How it showed.** A final export fell from 38 rows to 20, still complete. In another form, the loader never started.

**Cause.** A start drops the own copy if its witness shows another history, but a backup has no witness. So its floors were kept, and handed to the holders.

**Fix.** The own copy is also dropped if it calls a record confirmed that the latest log lacks.

**Tests.** `test_a_backup_of_a_history_that_was_given_up_releases_none_of_the_log_s_records`.
