# `load` said "saved", and `backup` succeeded, with the store's files gone

Found by an independent tester, a model: part `operator`, script `backup-of-nothing-succeeds.py`.

**How it showed.** With `*.sqlite*` deleted under the loader, `load`, `status --check` and `backup` all exited 0.
The backup was an empty folder.

**Cause.** SQLite goes on writing to a file that has no name, and `backup` copied whatever a glob found.

**Fix.** After every commit, `Database` compares the inodes of the file and its write-ahead log with those that it
opened. A difference ends the loader's lead, so that gateways offer their keys again; a plain reconnect would have
made an empty key store in silence. `backup` fails if a file that was ever opened is missing.

**Test.** `test_no_commit_succeeds_in_a_file_that_has_been_deleted`,
`test_a_backup_of_a_store_whose_files_are_gone_fails`.

**Cost.** Four `stat` calls for each transaction on SQLite.
