# A full btrfs killed the loader after every start

Found by an independent tester, a model: part `last-core`, script `full-disk-kills-the-loader.py`.

**How it showed.** The loader died of SIGBUS about 10 s after each start, so `unload` never returned. Nothing was lost.

**Cause.** SQLite maps the index of its log, and btrfs takes new blocks for every write. The usage logs had had the same bug, and only their folder was mended.

**Fix.** The folder of every SQLite file asks for writes in place, as `chattr +C` does. Its log and index are made anew at a start, so an existing store gains too.
That was not so after a crash, as the tester of this fix showed (`last-fixes-bills`, `upgraded-loader-still-dies-on-a-full-btrfs.py`). Such a store is now opened and closed once first.

**Test.** `test_a_loader_unloads_when_its_btrfs_is_full`, on real processes. It fails without the fix. Its first form mounted the disk over the new journal, and so never started.

**Cost.** btrfs keeps no checksums of such files, as ext4 keeps none. The journal's entries have their own. The tester also saw two deaths on an ext4 with blocks of 1 KiB,
in one run. That was not followed up.
