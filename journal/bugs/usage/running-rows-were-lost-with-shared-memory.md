# A killed node lost its newest counts with its /dev/shm (fixed for hosts, and narrowed for gateways)

It came with [records in memory](../../decisions/records-in-memory.md), and a model that listed 0.14.0's known bugs called it a bug.

**How it showed.** A node is killed, and its `/dev/shm` is private, full or emptied. The report has a gap. If no other host of the ring survives, rows are missing,
and a gateway's running streams lack their tokens.

**Cause.** A running session is logged only at a checkpoint, so up to 140 s of its counts were in memory alone. A first attempt had the agent copy them every 2 s.

**Fix.** A native thread of the agent copies a record's owed entries to the disk, and the stage wakes it as it records a batch. The stage then waits for its device,
and only after that for the copy, for at most 2 ms. After one such wait has failed, it waits no more until the copy has caught up. A gateway's log thread copies its
running streams every 20 ms. The next run logs what the copies have. [The decision](../../decisions/records-in-memory.md#a-copy-on-the-disk) has every option's numbers.

On real processes, we killed a whole cluster under eight streams and emptied its `/dev/shm`, once with each release. 0.14.0 billed none of the 359 tokens that had been
received, and no row. Now it billed all 353, with their rows.

**What stays open.**

- A host loses rows if its copy is late as well: its disk is stalled or full, or the thread gets no core for 2 ms. No fix is possible for the disk. Once the processes and
  their memory are gone, only the file system can have a row, and a stage that waits for a stalled one stops streams, which is promised against.
- So the gap stays. A copy cannot say that it is late to a disk that takes no write, and to close the gap would hide that loss, as 0.10.0 did.
- A gateway loses about 20 ms of tokens, which is under one token of a stream at the main job's pace. To wait for a thread before each token would cost its event loop
  70 µs a token, where a count costs 0.2. That is a bug, since a gateway could wait once for all the writes of a turn. It was not built.

**Tests.** `test_the_rows_of_an_agent_s_last_two_seconds_outlive_its_shared_memory` now kills a real process straight after its last step. `tests/usage/test_stream_copy.py`
has the gateway, and a whole cluster. `test_a_gateway_s_very_last_token_outlives_its_shared_memory` is expected to fail.

**Cost.** A thread and three descriptors for each record, and 64 bytes of disk for each session. A step costs 10 to 40 µs more, or 70 µs if no device's time hides the copy.
A gateway wakes a thread 50 times a second while it streams, and has 4 KiB of disk for each stream.

**Wrong guess.** The first attempt said that any wait must cost what 0.10.0's did, 37% of a stage's samples. That copy was in Python, and was awaited before the device.
