# One host's frozen disk stops its ring (open)

An independent tester, which is a model, found it (`core` of the review of 0.9.0: `stalled-disk-stops-the-ring.py`). With a standby no stream is lost.

**Cause.** A stage records its rows in a mapped file on that disk, and the page fault waits. A full copy-on-write disk kills a stage for the same reason.

**Designs that were read through, and not built.**
- The record in memory alone, or with a copy that the agent writes each round. A container that is killed and gets a fresh `/dev/shm` would then lose
  counts that survive today. Lost counts are worse than a stopped ring.
- The record in memory, and a thread of the stage that copies it with `pwrite` after each step. The stage waits for that thread, but only briefly. This
  loses nothing to one fault, and looks right. It puts two wake-ups into every step, and needs a gap for memory that is lost while the copy is behind.

**Test.** `test_a_host_s_stalled_disk_stops_no_stream` is expected to fail.
