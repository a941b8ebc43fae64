# A second upgrade from 0.10.0 preferred the first try's log

Found by an independent tester, a model: `operator`, `second-upgrade-takes-a-stale-log.py`.

**How it showed.** After an upgrade, a return to 0.10.0 from its backup, and a second upgrade, nothing served and the history lacked all since the backup.

**Cause.** The holders still had the first try's log, which outranked a new one. A log with a journal was never compared with the old store.

**Fix.** A node that finds an old release's assignment sets its copy of the log aside. A loader whose own log is older than the
unfenced old store's recovery stops, and says what to remove. Once the nodes' old marks have vouched for the new log, it takes the time of that
recovery as its era, so a holder that was away throughout loses every comparison.

**The first fix lost data.** It gave the new log that era from its first record. A second tester, a model, showed that logs which 0.11.0 to 0.14.0 had
converted have a low era. So a loader's disk from before the conversion, of a store that had ever been recovered, overwrote all three sound holders.
No release had that fix. `test_a_recovered_old_store_does_not_outrank_the_log_that_was_made_of_it` holds the case.

Taking the era from the old journal's last entry was rejected. A machine image from before the upgrade that starts 0.10.0 once would then have outranked the true log, with no operator's consent.

**Tests.** `tests/migrate/test_second_upgrades.py`. The tester's script passes.

**Cost.** A loader looks at the old store once in each start.
