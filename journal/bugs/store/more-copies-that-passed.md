# Four more copies passed for the store itself

An independent tester, a model, found these gaps (`loader`) in `bugs/store/base-backup-on-a-new-machine.md` and
`bugs/store/copies-that-passed-for-the-store.md`. Each time an unloaded generation answered again while the nodes that knew better were away.

| Script | Cause | Fix |
|---|---|---|
| `last-loader-believes-a-base-backup.py` | The dead leader had been taken out of `cluster.json`, so the standby took itself for a sole loader | `journal.peers` notes that it had peers when it last saw the database |
| `running-standby-misses-a-backup-from-before-the-upgrade.py` | A database without the server's mark was not judged | To a loader that has seen the mark, it is a backup |
| `copy-of-060-put-back-in-place.py` | Such a restore leaves the lock file alone | A later anchor shows it, and so does a ledger whose inode changed after its last write |
| `standby-misses-a-database-put-back-on-the-same-server.py` | The beat was compared only after a restart of the server | A beat that goes back always shows a copy |

**Tests.** In `tests/loader/test_restored_databases.py`, from `test_a_folder_from_before_the_upgrade_is_known_for_a_copy_when_put_back_in_place` on.

**Cost.** One more file in the folder of a loader that has peers. Not timed.

**Still open.** Such a folder, put back in place by a tool that deletes the anchor and keeps no times, is the upgrade itself.
