# Finds: the woken primary (a91d4ed3; "before" is 53b07c30)

The scripts need root and the project's Python. The client writes to PostgreSQL at the store's URL; no loaders ran.

## The test change: as strict
Only the selector of Patroni's process is renamed. Faults, waits and judge are the same. Read, not run.

## The fix works
`LATE=0.6 HOLD=22 SLOW=6 ROUNDS=1 woken-primary-leads-again.py` (LATE from 0.3 to 1.1). It also pauses the other two PostgreSQL members
until the heir's lock has run out, and brings the old primary's link and etcd back just after its Patroni.
- Before: confirmed commits lost in 3 of 3 (4, 38, 39). Control (a crash instead of the waking): passed once.
- New: none lost in 7 of 7. The old primary demotes itself.
- Pausing only the primary's machine with etcd's leader showed it on neither (10 rounds before, 8 new; half held the other Patronis for 3 s).

## 1. The known remainder is wider than its row (S9; needs several faults)
The same command with `ELSEWHERE=1 AFTER=0`. The heir and the third member stall just after the heir's first commit.
The old primary wakes **22 s later, and etcd's leader is on another machine**. It led again in 4 of 6:
- once a confirmed commit was lost;
- three times both replicas looped on "highest timeline 1 of the primary is behind recovery timeline 2", so none could confirm a commit.
  Watched for about 50 s, and then ended by me (logs/). The script would exit 2 there, waiting for a whole store.
With AFTER=6 it passed (once with ELSEWHERE). Not run on the program before.
Cause: `sync` still names the old primary, so the guard lets it through. The 2 s bound when the heir stalls, and not when the old one wakes.
Suggested row: "...if it wakes to a free lock, and its successor ran for under about 2 s". The changelog's line is also too narrow, and has
swallowed the previous bullet's second sentence ("A primary that restarts compares...").

## Nothing found worse (new program)
- `nothing-is-worse.py`: etcd's leader paused for 30 s, 4 times: same server, gaps under 1 s. Three rotation steps: taken up by all, same server.
  Stop, kill, blackout, stop of all: nothing lost. Stop of all took 18 s (before: 14 s). With my cores overloaded it took 97 s, and a kill after
  the rotation took 49 s; that kill was not repeated.
- `heir-loses-its-lease.py`: leases ended at the heir's first commit: gaps of 1.3 s at most, as before; nothing lost.

## Leads, not run
- The heir crashes, instead of stalling, in its first 2 s.
- An election from a cache that has seen only the old lock's end is not guarded.
- A stale keepalive lets the woken primary run one more loop as leader (seen once, with no loss).
