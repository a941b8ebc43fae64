# Two restarts of PostgreSQL were taken for a restore

**Found by** an independent tester (a model) of the loader: `two-restarts-taken-for-a-restore.py`. It was a regression.

**How it showed.** The server crashed with one of two loaders, returned, and went down again for 6 s. The history had a false `restore`.

**Cause.** A loader that cannot speak for the store waits so that another may go first. That wait ran on while the store was down, so
both claimed at once when it returned.

**Fix.** The wait begins again whenever a look at the lead fails (`Standby.lost_sight`). A stall too short to give an error still counts.

**Test.** `test_an_outage_of_the_store_does_not_use_up_the_wait_for_another_to_go_first` in `tests/loader/test_restored_databases.py`.

**Cost.** Such a loader needs 5 s with no error of the store before it leads. No cost was timed.
