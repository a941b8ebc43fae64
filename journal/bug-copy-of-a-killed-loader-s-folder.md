# A copy of a killed 0.6.0 loader's folder, put back in place, is not noticed

**Found by** an independent tester, a model (`loader`: `copy-from-before-the-upgrade.py`).

**How it shows.** Only the files that differ are put back, with their times, and 0.7.0 starts while the nodes that know of a later load are away. An older generation serves.

**Cause.** Only the `-wal` and `-shm` files differ, and the store looks at the times of `keys.sqlite` and `ledger.sqlite` alone.

**Open.** No fix has been tried.

**Test.** `test_a_killed_loader_s_folder_from_before_the_upgrade_is_known_by_its_wal_files` in `tests/loader/test_restored_databases.py` is expected to fail.

**Cost.** None, as nothing changed.
