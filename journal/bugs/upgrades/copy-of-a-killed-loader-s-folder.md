# A copy of a killed 0.6.0 loader's folder, put back in place, was not noticed

**Found by** an independent tester, a model (`loader`: `copy-from-before-the-upgrade.py`).

**How it showed.** Only the files that differ were put back, with their times, and 0.7.0 started while the nodes that knew of a later load were away. An older generation served.

**Cause.** Only the `-wal` and `-shm` files differed, and the store looked at the times of `keys.sqlite` and `ledger.sqlite` alone.

**Fix.** It also looks at `ledger.sqlite-shm`, or at `ledger.sqlite-wal` if there is none. Every leader opens the ledger.

**What does not work.** To look at every `-wal` file. As root, SQLite sets a log's owner with each connection. After `ringserve backup` on
an idle 0.6.0 loader, the ledger's log had changed 4.6 s after its last write, so a plain upgrade would have counted as a restore.

**Test.** `test_a_killed_loader_s_folder_from_before_the_upgrade_is_known_by_its_wal_files` in `tests/loader/test_restored_databases.py`.
On real processes of 0.6.0 and 325b3d3 the restore is noticed, and no upgrade is taken for one: after a stop, a kill, two kills, or a backup and a kill.

**Cost.** A look at up to two more files, once, at the upgrade, and a new, milder bug. An independent tester, a model, found that any other
program of root's that opens the ledger moves the time of `-shm` too (store and ledger: `reader-then-kill-is-a-restore.py`). If the loader is then
killed, the upgrade counts as a restore. The times are the same as a copy's, so no rule about them can tell the two apart. The fix stays: a false
restore costs a wait and a jump in the numbers, and a missed one serves older weights. That case of the test is expected to fail.
