# A restore with `rsync -a --checksum` passes for a restart

Found by an independent tester, a model: `second/fixes-store`, `checksum-restore-goes-unnoticed.py`.

**How it showed.** All state folders and the cluster folder were put back, with no `recover --restored`. Two sets of
weights answered as generation 2.

**Cause.** The [sealed lock](chmod-makes-a-copy.md) is empty, so its checksum matches. rsync keeps its inode and its
block, and sets back its time, which is the count of commits.

**Fix.** Numbers no longer depend on noticing a restore. They count on only if some node's process ran through the change
of leader, and otherwise continue from the Unix time. That replaces the check of the boot's id, and also covers a snapshot that
is put back with no reboot. As the tester suggested, the lock's bytes now hold the count, so this restore also waits for every node.

**What failed.** Noting the journal's inode. A restore in place keeps that.

**Rejected.** A jump at every change of leader. It would add only the case of [an unnoticed snapshot](copies-pass-as-restarts.md)
beside nodes that ran on and heard nothing, and would lengthen the numbers at each restart of a loader.

**Tests.** `test_a_restore_that_rewrites_only_the_files_that_differ_counts_as_a_copy`, and
`test_no_number_is_used_twice_after_every_folder_is_put_back` on real processes.

**Cost.** Numbers have ten digits after any stop of the whole cluster, such as an upgrade. They already did after a reboot.
A snapshot from before any node had joined is a new cluster, and begins at 1.
