# A stage's usage record is shared memory, and nothing else

## The problem

A stage must count its rows before they leave, the counts must outlive any process, and a stalled disk must stop no
stream. 0.10.0 met that with a draft in memory, a thread that copied it to the disk after every batch, a spill in
`/dev/shm` when the copy was late, two alternating flags, a copy of the marks, and blank files made ahead. The stage
waited for that thread on every batch, which was 37% of its samples in py-spy. Rows could still be lost with no gap: if
the disk refused the flag and `/dev/shm` was emptied, nothing knew of the spill.

## Options

| Option | Verdict |
|---|---|
| A mapped file on the disk, as in 0.8.0 | Cheap, but a stalled disk stops the stage, and a full btrfs kills it |
| 0.10.0's design, with the spill made ahead and one copy a step | Ends the loss, but keeps the wait and 380 lines |
| **Named shared memory only** | Chosen. The disk's copy was never synced, so it outlived no more than memory does |
| The agent counts from each step's reply | A stage's output can leave through the sender before the agent hears, so a crash loses rows |

## What it took

- The next agent must tell "no record was needed" from "the record is gone" without a write to the disk in the stage's
  path. So each run has a roster in memory from its start, and the name of its log's folder says that it had one.
- The first guess was to name each record when it is made. Then an idle cluster that is killed leaves a file for each
  stage, which `test_nothing_is_left_not_even_of_a_stopped_host` forbids. A record is now opened with `O_TMPFILE`, and
  its writer links it before the first client's row.
- `os.link` calls `link`, which does not follow `/proc/self/fd`, unless it is given a folder's descriptor.
- A link cannot cross mounts, and systemd gives a service new ones at each start. So an adopted stage could not name a
  record that the new agent had opened, and the next crash left a gap. The agent now names that record at once.
- An agent on a copy of a live agent's folder would have taken its records. The roster's lock prevents that.
- The stage still makes one native call for each batch of a step, since the simulator follows batches. That call takes
  no lock, and waits for nothing.

## The price

A container with a `/dev/shm` of its own now leaves a gap when it is killed, as a gateway's always did. Before, a host's
records were on its volume.

## A copy on the disk

In 0.15.0 that price was [called a bug](../bugs/usage/running-rows-were-lost-with-shared-memory.md). `experiments/record_copy_cost.py` times the record for a step of 64 rows,
among 800 sessions, on ext4, on four cores of a busy machine. The first column has the range of three runs.

| Option | A step, with 4 ms on the device | With no device time | The worst step, as the disk freezes for 1 s | A kill and the loss of `/dev/shm` lose |
|---|---|---|---|---|
| Memory alone, and a copy every 2 s | 11 to 24 µs | 1 µs | 0.5 ms | 2 s of rows |
| A mapped file on the disk | 21 µs, in two runs | 1.5 µs | **1,059 ms** | Nothing |
| **Memory, and a native thread that the stage awaits for up to 2 ms** | 29 to 52 µs | 70 µs | 2.2 ms | Nothing, unless the copy is late |

- A mapped page is write-protected at each writeback, and the next store waits for the file system. It holds the interpreter's lock meanwhile, which hung our first script.
  Mapping only where `/dev/shm` looks private would bring those stalls to every container, and would not help where it is emptied later.
- The ring's other hosts already prove all rows that left a host. They cannot help a ring of one host, or a container that has the whole cluster.
- The thread is the agent's and not the stage's, since a process whose thread waits for a frozen disk cannot end.
- A gateway's copy is used only within the same boot. A count can fall when unsent bytes are discarded, and a copy from before a power loss may be older than the log.
