# Rows that were only in memory were lost with no gap

The fixes for [a stalled disk](stalled-disk-stops-the-ring.md) and a read-only one caused it. A developer, which is a model, suspected it from the
guarantees. `spilled-rows-vanish.py`, in `fixes-hosts` of the review of 0.10.0, shows it on real processes.

**How it showed.** With no loader there, a disk refused a stage's rows and its flag. The host was killed, and `/dev/shm` emptied. The report had 433 of
at least 522 rows and no gap on a btrfs that had turned read-only, and 422 of 510 on an ext4 that took no new file.

**Cause.** The stage went on though nothing on the disk said that it was behind. Reading the code gave three more ways, which only tests have shown:

- Only a later agent looked for a flag with no spill. Memory can be emptied under a living agent too, which then lost the rows that had not come round the ring.
- A network file system drops the flag of a killed stage. No real one was tried.
- A disk that stalled again while the last flag was being removed took that removal, and not the next flag, from a killed stage.

**Fix.** Rows leave only if their loss would show. If the flag is refused, the stage removes its run's `intact`, which needs no room. If that is refused too,
it goes on only on ext4 or XFS, where the mount that mends the volume leaves a gap by itself. Only those two may make the flag late.
An agent checks its own records' flags, and
[a new flag does not wait for the removal of the last](second-stall-stops-a-stage.md).

**Wrong guesses.** A frozen disk and an aborted ext4 already left a gap, and so does any reboot. A flag that is made at the thaw does no harm: it goes when the
stage catches up or its record is released, and no record's name is used twice. A host that was killed 5 s after a thaw, and lost its memory, had no gap.

**Tests.** Most of the later ones in `tests/usage/test_spilling.py`, with a stand-in for the disk's faults.

**Cost.** On any other file system, a disk that is frozen or read-only stops its stage again, and a standby takes over. After a refused flag, a kill of that agent leaves a needless gap [until the disk has caught up](once-full-disk-makes-a-gap.md). One `stat` for each stage every 2 s.

**What remains.** Rows that never came round the ring go
unseen if the flag is refused, memory is emptied within the 2 s before the agent opens the spill, and the agent outlives the stage. That test is expected to fail.
No fix was tried. One would be for the agent to make the spill with no name, and hold it from the start.
