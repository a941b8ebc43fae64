# A second upgrade from 0.10.0 preferred the first try's log

Found by an independent tester, a model: `operator`, `second-upgrade-takes-a-stale-log.py`.

**How it showed.** After an upgrade, a return to 0.10.0 from its backup, and a second upgrade, nothing served and the history lacked all since the backup.

**Cause.** The holders still had the first try's log, which outranked a new one. A log with a journal was never compared with the old store.

**Fix.** A new log begins in the era of the old store's last recovery. Restoring a backup needs one, so the first try's copies lose every comparison, also those of nodes that were away.
A node that finds an old release's assignment sets its copy aside, which covers a return with no recovery. A loader whose own log is older than the unfenced old store's recovery stops, and says what to remove.

Taking the era from the old journal's last entry was rejected. A machine image from before the upgrade that starts 0.10.0 once would then have outranked the true log, with no operator's consent.

**Tests.** `tests/migrate/test_second_upgrades.py`. The tester's script passes.

**Cost.** A loader looks at the old store once in each start.
