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
