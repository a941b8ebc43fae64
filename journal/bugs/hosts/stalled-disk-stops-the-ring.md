# One host's frozen disk stopped its ring, and a full one killed a stage

An independent tester, which is a model, found the first (`core` of the review of 0.9.0: `stalled-disk-stops-the-ring.py`). The second is K23, on btrfs after a snapshot.

**Cause.** A stage recorded its rows in a mapped file on that disk. The page fault waited, or was a SIGBUS.

**Fix.** The stage writes a draft, and a thread copies its changes with `pwrite`. The stage waits up to 0.25 s for that. If the copy fails or is late,
the rows go to a second record in `/dev/shm`, which the agent logs too. `usage/spilling.py` has the rules. No format changed.

The hard case is a container that is killed meanwhile, and loses `/dev/shm`: a frozen disk can take no note that it is behind. So another thread
creates a flag there. That call waits in the kernel, where SIGKILL does not end it, and completes at the thaw. The next agent then names a gap.
NFS lets such a call be killed, so [only ext4 and XFS are now trusted with this](spilled-rows-lost-with-no-gap.md).

**Not chosen.**
- The record in memory alone. A killed container would lose counts with a sound disk too.
- A fresh record in memory after the fault. Its sessions would have later starts, and the ledger keeps only one start for each.

**Tests.** `test_a_host_s_stalled_disk_stops_no_stream`, `test_a_stage_that_is_killed_while_its_disk_is_frozen_still_flags_its_record` and
`test_a_stage_serves_on_when_its_btrfs_is_full` use real file systems. `tests/usage/test_spilling.py` checks the counts.

**Cost.** Recording a step took 1 µs, and takes about 0.1 ms: medians of 87 to 121 µs in six alternating runs with 1 or 64 rows, and up to 0.31 ms at p99.
The machine was shared. A ring of 48 stages thus adds about 5 ms to a token. The stand-in's wait for its device hides that, so its benchmarks may not show it.
While a disk is behind, no entry is reused, and each session takes 64 bytes of `/dev/shm`.
