# A full btrfs killed a stage

A known limit, from reading the code. Its test had only checked a path.

**How it showed.** With a host's state folder on a btrfs image that was then filled, its stage died at the next row, and
64 rows ran again. No count was wrong.

**Cause.** A stage writes its record through a mapping. btrfs takes new blocks for each write, whatever was reserved, and
a mapped write that gets none is a SIGBUS.

**Fix.** A node sets `FS_NOCOW_FL` on the folders of its records and logs, and new files inherit it. Spare records from
before that are made again.

**Test.** `tests/usage/test_copy_on_write.py`, on a real btrfs. It is skipped without `btrfs-progs`, root and a loop device.

**Rejected.** Keeping records in `/dev/shm` on such disks would work for all of them. But a killed container, whose memory
is emptied, would then lose rows that it keeps today. A replay is better than a lost bill.

**What remains.** A block that a snapshot shares is copied whatever the flag. That case of the test is expected to fail.
ZFS has no such flag. Only Linux 7.3 was tried, and an older btrfs may want room for a mapped write even with the flag.

**Cost.** On btrfs these files have no checksums of its own, as on ext4. Speed was not measured.
