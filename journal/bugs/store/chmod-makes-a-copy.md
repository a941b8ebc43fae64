# A `chmod -R` made the store a copy, and a journal that was put back alone did not

Found by an independent tester, a model: part `fixes-store`, script `chmod-of-the-store-blocks-a-takeover.py`.

**How it showed.** The next loader waited for every node's mark, so a dead host blocked its own takeover.

**Cause.** The [sign of a copy](copies-pass-as-restarts.md) was the lock file's change time, which `chmod` moves too.

**Fix.** `system/sql_seal.py`. The empty lock file gets a block beyond its end, which no copy has and overwriting frees. Its time of
modification counts the commits, so an older `journal.sqlite` now shows even if nothing else was put back.

**Rejected.** The inode's birth time, which `cp -a old/. state` keeps. Noting a new change time while the loader runs, since most
changes of owner are made while it is stopped.

**Tests.** `test_a_chmod_does_not_make_the_store_a_copy`, and `tests/loader/test_files_put_back.py`. They ran only on ext4.

**Cost.** Two system calls for each commit with entries. Without `fallocate`, the change time still stands in.
