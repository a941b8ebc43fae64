# Storage that dropped unsynced writes lost usage, and the report said complete

A known limit, from reading the code.

**How it showed.** With a killed host's record put back to an earlier state, on the same boot and mount, the report had 0 of
5 rows and no gap. A killed gateway's log, put back to its last sync, lost an answer in the same way.

**Cause.** The next run took the same boot and mount as proof that it saw all that had been written.

**Fix.** A stage copies each mark to a small file in `/dev/shm`, after it has written it to its record. A record that is
behind this witness, or missing, leaves a gap. A gateway keeps an ended request in its file of streams until the log is
synced, so its next run bills that request exactly.

**Test.** `tests/usage/test_silent_storage.py`.

**Rejected.** Treating every unclean end as unproven would make each killed process a gap, against the promise that counts
survive a kill. A checksum in place of the copy would differ after a kill between the two writes.

**Cost.** One more array write for each batch, and 32 KiB of `/dev/shm` for each stage that has served a client.

**What remains.** If `/dev/shm` is emptied as well, as when a container restarts, the host's disk and memory are exactly
those of a stage that never ran the rows. So the next run cannot be right about both, unless it reports a gap after every kill of a
container, which counts are promised to survive. The stage could keep the two apart only by syncing each batch before its output leaves.
That took 0.19 ms at the median on a local ext4 disk, for each stage of each token, and a stalled disk would then stop every answer, where today it
costs nothing at first. Neither was kept.
