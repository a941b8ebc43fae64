# Usage as a log on every node

## The problem

Rows were exact, but the columns that people bill by were wrong under `complete: true`. Tokens and
results waited in a gateway's memory, and the ledger held the only copy of everything else.

| Action | Clients got | The report said |
|---|---|---|
| 300 long prompts at once, most refused | 66,222 prompt tokens | 600,756 |
| SIGTERM to the loader and gateway together | 90 answers | 0 |
| A gateway restarts while the loader is stopped | 330 answers | 30 |
| The loader is away for 100,000 requests | 100,000 | 75,536 |
| The loader's disk is lost | | Nothing |
| An outage | 1,011 `no_ring` refusals | 0 refused |

Completeness was inferred from disks' identities. Any new disk made a gap for seven days back, even on an
idle host, and nothing could close it.

## Who writes tokens down

| Option | Why not |
|---|---|
| The gateway alone, durably | A gateway that is killed has not logged its running streams. One that is gone for good would spoil every report, and gateways are meant to be disposable. |
| The head alone | Its host's power loss takes the last seconds of endings, while rows survive that on other hosts. It also cannot see a request that is refused after its last token, or that starts over. |
| The stages' records, by the first sampled position | They give the counts, but no result and no tenant's name. It also adds work to every step. |
| **Both the head and the gateway** | Chosen. Any one loss leaves a witness. The gateway's last word wins, and the head's stands without it. |

An outcome costs 22 µs and 160 bytes, in one `write` before the token leaves. The head writes two for a
stream and the gateway one. At 17 requests a second that is 0.1% of a core. Between its first and last token
a stream's count comes from its rows, so nothing is written for each token.

Refusals have only one witness, since most never reach a ring. Counting them in usage would have made every
lost gateway a gap, so they moved to the metrics and the column went.

## Completeness

Each process of an agent or gateway is a run with its own log, named by the incarnation that its peers
already learn in the handshake. So no new id travels on the ring. A run ends whole when it stops cleanly, or
when its successor shares its page cache.

- Treating every unclean end as a loss would have removed the boot id too. But then SIGKILL of a busy agent
  would make a gap, where none is lost.
- Syncing a "busy" mark before the first row would show that a host was idle, but not on a lost disk, and it
  costs a first token a sync.
- **The other logs are the evidence.** A lost run can touch only requests that were under way after its last
  checkpoint and are not provably whole. That gives an idle host no gap, and a busy one a gap of a few
  requests with a bound in rows.

The ledger no longer refuses a report from a host or load that its journal does not know. A position cannot
skip an entry, and after a lost journal those reports are exactly the ones that are wanted. A second load
under one number is booked under a ring name of its own.

## What the simulator found

It now loses the ledger, or puts an old copy back, about once a run.

- A run that a successor had closed, but that a gateway still had a link to, held requests that nobody had
  logged yet. Its gap's bound was too low.
- A request with no known row was filed at its first outcome, so a range that began later missed its gap. I
  first blamed a head that runs on while it is cut off. That was not the cause, but bounds now take `max_tokens`.
- A lost ledger did not know that a host which had since moved away had been in a ring, and so saw no request
  that it could touch. Such a run now touches any unfinished request.
- A cut-off gateway went on using a replaced one-host ring, and the new ledger had heard of neither.
- Booking a request to its gateway's time of arrival moved it between ranges when that gateway reported late.
  The first row's time does not move.

On real processes, a generation that was retired within one round was never described in any log, and a lost
ledger answered before any node had dialled.

## Speed and size

`experiments/ledger_report.py` times a report over 83 rings with 64,000 running sessions, on the loader alone.

| Step | A report |
|---|---|
| Ranges that a later layer implies are dropped with numpy, 832,000 to about 130,000 | 7.2 to 8.4 s |
| No index is touched for a request that only grew, counts are a list, and SQLite has a 64 MiB cache | 4.5 to 4.7 s |
| The same, with 3 million older requests in the ledger | 5.3 to 5.8 s |
| Turning the garbage collector off, which was not kept | 8% less |

On 83 real rings, with 249 agents, 32 gateways and 1,900 requests a second, a report took 21 s. The loader's
main thread used 90% of a core there, and booking shares its interpreter lock, so reports waited behind a
backlog. Against a loop that is 70% busy, 500 rows a statement and uncompressed outcomes gained nothing (4.4 s
against 4.2 s, for 32,000 sessions), and a switch interval of 0.2 ms gained a tenth. The next thing to try is
the ledger in a process of its own.

The target was 3 s. On the loader alone, what is left is about 60 µs for each running request: a third in SQLite, and the rest in
reading its details, taking its old count back and adding the new. Adding running sessions to a report without
booking them would save only the write, since the ledger must still read what it has of each.

A chat benchmark logged 395 bytes a request on the head's host, about 48 on each other host and 144 on the
gateway. I had guessed 250 for the head, and raised the default bound from 16 to 24 GiB so that 35 days fit.

I also expected less code. The inference from disks went, about 450 lines, but the log, the bounded gaps,
`backup` and the migration took about 800.
