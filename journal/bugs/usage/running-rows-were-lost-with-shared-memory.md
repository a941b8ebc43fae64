# A killed agent loses its newest counts with its /dev/shm (narrowed, and open)

It came with [records in memory](../../decisions/records-in-memory.md), and a model that listed 0.14.0's known bugs called it a bug.

**How it shows.** An agent is killed, and its `/dev/shm` is private, full or emptied. The report has a gap. If no other host of the ring survives, rows are missing.

**Cause.** A running session is logged only at a checkpoint, so up to 140 s of its rows were in memory alone.

**What was done.** Each round, the agent overwrites one file with the ranges that its log lacks, and the next run logs them. A range only grows, so the log wins
over an old copy. The loss is now that of the last round, about 2 s. A round takes 0.3 ms for a record of 800 sessions, up from 0.1, and 1.2 ms for 4,096, up from 0.3.
The file has 48 bytes a session, and is never synced. A gateway has no such copy.

**What stays open.** It is a bug, and no limit, since 0.10.0 kept those rows unless its disk also stalled. Once the processes and their memory are gone, only the file system can have a row. A write to it may block for any time. So a stage either waits
for it, and a stalled disk stops streams, or it goes on, and a kill loses rows. Both are promised against. 0.10.0 waited briefly for each batch, and so lost rows only
in a stall. That wait was 37% of a stage's samples, for everyone. It was not built again for the hosts that lack a lasting `/dev/shm`, which an agent cannot tell in advance.

**Tests.** `test_a_running_session_s_rows_outlive_an_agent_and_its_memory`. `test_the_rows_of_an_agent_s_last_two_seconds_outlive_its_shared_memory` is expected to fail.
