# A restore with `rsync -a --checksum` passes for a restart

Found by an independent tester, a model: `second/fixes-store`, `checksum-restore-goes-unnoticed.py`.

**How it showed.** All state folders and the cluster folder were put back, with no `recover --restored`. Two sets of
weights answered as generation 2.

**Cause.** The [sealed lock](chmod-makes-a-copy.md) is empty, so its checksum matches. rsync keeps its inode and its
block, and sets back its time, which is the count of commits.

**Fix.** None yet. The tester suggests keeping the count in the lock's bytes too.

**Tests.** `test_a_restore_that_rewrites_only_the_files_that_differ_counts_as_a_copy` is expected to fail.

**Cost.** None.
