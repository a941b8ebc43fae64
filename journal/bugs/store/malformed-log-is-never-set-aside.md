# A malformed log was never set aside

A model found it, as tester of 0.14.0.

**How it showed.** With a truncated file or a zeroed header, `status` failed and `unload` hung, through restarts.

**Cause.** Each turn began by reading the log's outline for the upgrade, which raised before the store could set the file aside.

**Fix.** Each turn now begins with `Store.mend`. PostgreSQL's tables are renamed in the same way, where an operator had to drop them. A second damaged file no
longer replaces the first, which may be all that is left.

**Tests.** `test_a_loader_mends_each_of_its_damaged_files_and_answers_as_before`, `test_a_damaged_database_is_set_aside_once_and_filled_again`, `test_a_second_damaged_file_does_not_replace_the_first`.
