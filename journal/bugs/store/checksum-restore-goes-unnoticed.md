# A restore with `rsync -a --checksum` passes for a restart

Found by an independent tester, a model: `second/fixes-store`, `checksum-restore-goes-unnoticed.py`.

**How it showed.** All state folders and the cluster folder were put back, with no `recover --restored`. Two sets of
weights answered as generation 2.

**Cause.** The [sealed lock](chmod-makes-a-copy.md) is empty, so its checksum matches. rsync keeps its inode and its
block, and sets back its time, which is the count of commits.

**Fix.** As the tester suggested, the lock's bytes now hold the count. So this restore counts as a copy: it waits for every
node, and numbers jump.

**What failed.** Noting the journal's inode. A restore in place keeps that.

**Tried, and undone.** Numbers counted on only if some node's process had run through the change of leader. That also covered a
snapshot of every folder that is put back with no reboot. But each stop and start of a cluster, such as Ctrl-C and `up`, then gave
numbers of ten digits. That broke the older script `up-serves-the-interrupted-plan.py`, as it would any that counts its loads.

**Tests.** `test_a_restore_that_rewrites_only_the_files_that_differ_counts_as_a_copy`. The snapshot's case of
`test_no_number_is_used_twice_after_every_folder_is_put_back` is expected to fail.

**Cost.** None.
