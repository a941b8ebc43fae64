# Replacing a live host without a pause

**The problem.** A stage's KV cache is on its host. If a move simply starts a new placement, every
stream replays, which takes about 16 s of the whole ring at 3,000 tokens/s. The aim is that no request
notices, and that the stages which stay need no more memory.

## Options

Only the last was built. The figures for the others are arithmetic, for two stages of 8 layers.

| Option | Cost | Verdict |
|---|---|---|
| Replay everything | Every open stream pauses for up to 16 s | Kept for a host that is lost |
| Copy the cache to the new host | 4 KB a row and layer: 36 GB for 560,000 rows in use, and 600 MB/s of new rows meanwhile | Barely converges at 10 Gbit/s, and never at 2.5. Every back end would need an export |
| Mirror: send each batch to both hosts until the old sessions end | Twice the traffic from one host, a copy of each buffer, and rows run twice | Needs a proof that the mirror missed nothing, and cannot move the head |
| Both hosts in series, each running its own sessions' rows | Two more fixed costs a trip | Stage indexes shift twice. Cannot move the head or the last stage |
| Two placements, each in a fixed half of the cache | Half the cache, after a wait for the other half to empty | Refusals on a busy ring |
| **Two placements that share the stages which stay. The old one drains, and says which blocks it keeps** | As a reload: a cold prefix cache, and two schedules on one device | Built. It moves any host, and gateways and the scheduler treat it as they do a reload |

## Why no block has two users

The two heads may be on different hosts, so they cannot share an allocator.

1. The old head stops admitting, and puts a bitmap of the blocks and sequence slots that it may still
   use on its heartbeats. Within an epoch that set only shrinks.
2. A host that has both placements adds that bitmap to the new placement's heartbeats. If the old
   epoch is open there and it has no bitmap for that epoch, it says that everything is taken.
3. Once the new placement's probe has passed a host, the old one can open no epoch there. So it
   cannot come back from a loss, or a restart of its head, and take the whole cache again.
4. The new head believes only heartbeats that left after its probes returned, so rule 3 holds on
   every host by then.
5. A host where the old epoch has closed adds nothing. An old step that its stage still has runs
   before any later one, in the same process.

The price is that a broken link during the drain makes the old sessions replay instead of rewinding.

## Results

Chat at 3,000 tokens/s on shaped hosts at 10 Gbit/s, with a middle host replaced, in one run: none
refused, no stream interrupted, 10 stages untouched, and exact usage. Of 1,036 requests that finished
within the run, 1,026 were good. On a machine that was 95% busy with other work, the same run refused
561 of 1,180: the cold prefix cache and the second schedule need room that was not there.

## The head's host

Two heads on one host share a timetable. On two hosts they cannot, and the first try gave 13% good on
real processes. The model ring (`tests/agent/moving_ring.py`) showed why. The old head's microbatches
waited behind the new head's steps, and it took that for overhead. It cut them from 96 rows to 24 to
keep its target, and their fixed costs ate the time for prefill.

Each line is two or three seeds of 90 s, with 2.2 times the usual prefill just after the move.

| Change | Good | Refused |
|---|---|---|
| None | 23 to 30% | 300 |
| The old head stops learning its overhead | 33% | 250 |
| It also takes the longest round that its target allows | 71 to 85% | 0 |
| The new head also plans for the old one's streams, which it counts in the bitmap | 91 to 98% | 0 to 26 |
| **The new head also counts at most a fifth of the target as overhead** | 91 to 94% | 0 |
| Instead, both take the longest round, and neither learns | 69 to 72% | 0 |
| A middle host, for comparison | 98 to 100% | 0 |

The last change was kept for its refusals: on even arrivals it took the good share from 89% to 99%.
Nearly all that is left is late first tokens in the first 10 s. Holding the old head's microbatches at
the first shared stage, to join the new head's round, might remove that. It was not built.

On real processes, in one run on a quiet machine, the head's host then moved with 97.8% good. But 13
requests were refused in the 5 s after the switch, which the model ring does not reproduce.
