# With PostgreSQL, a restored backup was ignored

Found by an independent tester, a model: `operator`, `postgres-ignores-a-restored-backup.py`.

**How it showed.** After the manual's restore, `recover --yes` succeeded with no load, history or bill.

**Cause.** Only the default store read `log.sqlite` in the state folder.

**Fix.** Before it stands for the lead, a loader puts a backup that outranks the database's log into the database, in one transaction. The database is then an old disk like any other. A standby does so too, since it may have the only backup. A backup that cannot be read stops that loader with a message.

A second tester, a model, found that the first version set the database's sound log aside if a record of the backup was damaged, since the error passed through the database's transaction. The backup's errors now keep their own name.

**Tests.** `tests/log/test_latest.py`. The tester's script passes.

**Cost.** One look for a file in each turn.
