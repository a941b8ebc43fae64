# A loader keeps its turn only while it can do the work

A heartbeat kept the lead. So a loader with a full disk, or one that no node could reach, kept it from sound standbys for ever.

## Who gives way

One watcher runs through every phase of a turn. It offers the lead if the loader hears no node, or is sick: a write of one byte has stalled for 5 s,
or that write, the table of keys or the ledger's file has failed for 2.5 s.

| Option | Why not |
|---|---|
| Resign | A lone loader must go on answering `unload`, so it only offers |
| Give way on any error of keys or usage | Full holders cause those too. Every loader would give way in turn, and each takeover without holders stops moves |
| Wait for a request to fail | A frozen disk shows only after 15 s, and a standby would not know that it is sick too |
| A sick standby never claims | With all loaders sick, none would lead. It waits 5 s instead, or 2.5 s more for a lead that has lapsed |
| Fixed limits | Three loaders that each take 6 s to sync would pass the lead round for ever. So patience doubles with each loss of the lead, until a minute passes with no trouble |

A sweep on real processes filled, killed or froze the disk of a leader, standby, holder or member of etcd, in a steady state, in a takeover or in a start.
Five keyed requests, `usage` and `unload` had all worked again after 6 to 12 s on etcd, and 5 to 11 s on PostgreSQL, in 14 rounds each.
The cores were busy, and the commands alone took about 5 s of that.

## What this and [verified reads](verified-reads.md) cost

All on four cores of a busy machine, old and new in turn, so small differences are noise.

- Keyed requests (`bench/keys.py`, 100,000 stored, two runs each): at 500 a second, the median was 30-45 ms (0.14.0: 27-52) and p99 60-101 ms (69-129). A flood got 6,800-9,600 a second (5,700-7,000). Millions of stored keys, and the ledger's booking rate, were not measured.
- A load sent as the leader and etcd's leader fail (`bench/store_failover.py`, three each): 3.0-3.3 s if they die (3.1-4.2), and 3.8-3.9 s if they hang (3.1-3.6).
- A commit of the ledger's cache syncs four times, where it synced once. Each loader on a shared store syncs one byte a second.

## With no store

etcd's loaders already answered `unload` with no quorum. Now any loader does, once its tries for a turn have failed for 3 s, or its start has taken 10 s.
That covers a database that is down, hung or full. Only the first by name of those in reach does so, and it rests for 3 s in every 33, in case it is the one that is cut off.
It answers only `status` and `unload`, since its journal may be a snapshot or nothing. Above all it must not take `recover`, which would give up sound copies when the database returned.

## What no design can avoid

- **`recover` gave up two holders, the loader's disk went back, and the third holder died.** The two were never told, so the loader and they are exactly as they would be had
  no recovery happened. A start that waited there would also wait after any one holder's death. A node with a later mark still halts it.
- **Every copy goes back together.** Nothing in reach differs from the past. Only waiting for every node could help, and then one dead node would stop each start.
- **Changes wait while most holders are away.** A change that only the loader's disk had would be lost with that disk, after it was reported saved.
- **After a blackout, etcd needs all three machines.** Of two, one may have an old disk and the other may have lagged. They look the same as two sound ones.
- **After `recover`, unknown keys are refused for a day.** A lost key looks like a new one.

That nothing moves while a loader is halted or awaits copies is not proven to be a limit, and stays a known issue. The missing log may have moved the same stage elsewhere.
A fix needs placements that a later log can always overrule, and none was built.
