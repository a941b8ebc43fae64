# The store: taking over from a paused leader

## Problem

A standby must take over within 5 s from a leader that is paused anywhere, also inside a transaction,
and the old leader must achieve nothing when it wakes.

## Decision

One row holds the term and a beat. A commit ends with `UPDATE leader ... WHERE term = mine`, and a
standby claims the row by compare-and-set once the beat has stood still for 2.5 s on its own clock. No
two clocks are compared.

Considered and not built:

- **An advisory lock.** A paused process keeps its connection, and so the lock.
- **Checking the term first.** That holds the row's lock through the inserts. The driver pipelines
  those, and we did not want to depend on the server's idle timeout in the middle of a pipeline. With
  the update last, the lock is held only while the session is idle in its transaction, which the server
  ends after 2 s.
- **The sequence alone as the journal's key.** The successor's first insert would wait on the paused
  leader's uncommitted row. The key includes the term.

## Figures

Real processes and PostgreSQL on one busy machine (load average 35 to 60 on 32 cores). Takeover is
from the signal until `status` was answered, three runs each.

| Leader | Takeover |
|---|---|
| SIGSTOP | 2.91 to 3.02 s |
| SIGKILL | 2.95 to 3.05 s |
| SIGTERM, which resigns | 0.14 to 0.36 s |

| Binding idempotency keys | 1 a commit | 1,000 a commit |
|---|---|---|
| SQLite | 1.4 ms | 19 ms |
| PostgreSQL | 5.8 ms | 67 ms |

After 3,000 loads of 12 stages (with no digests in the pin) the journal had 30,003 entries in 7 MB.
Folding them all took 0.28 s. Replay from a snapshot three entries old took 0.012 s. Snapshots matter
less for start-up than for standbys: a replay longer than 2.5 s would look like a dead leader.

## Generation numbers after a restart

A loader cannot tell a normal restart from a restored copy, except by asking the nodes. Jumping to the
Unix time whenever a node is missing would be safest, but a dead host and a restart are common, and
operators type these numbers. Every node is told the highest generation at every load, so any that
report will reveal an old copy. So the jump is 1,000 when some are missing, and the Unix time only when
the journal was lost or no node remembers anything. A first load waits up to 8 s for latecomers.

## Bugs

- A database created with the C locale is SQL_ASCII, and the driver then returns text as bytes. The
  loader said that the journal belonged to another cluster. The first test on a real server found it.

## Open

Merging believes what an authenticated node reports. Signing each load and ring with a key that only
loaders hold would stop a stolen host credential from inventing one. That key must outlive the journal
and survive rotation, and it had not been built then. [Signed news](signed-news.md) has it now.

## A deadlock over keys

Two loaders that first bound keys at the same moment could deadlock in PostgreSQL, because
`CREATE INDEX IF NOT EXISTS` locks the table even when the index exists. A store test met it once, on
a busy machine. A loader now looks for the table first.
