# A broken link loses only the batches in flight

## The problem

The head kept its sessions, its cache and its batches in flight in one object, the epoch. Any loss ended
all three. One TCP reset at 3,000 tokens/s stopped streams for 21 to 29 s and had 150 to 450 requests
refused, although every stage still held every block.

## Options

| Option | Cost of a reset | Why, or why not |
|---|---|---|
| Drop the cache, and let gateways replay | About 400,000 rows | The problem |
| Keep sent buffers until acknowledged, and send them again | Nearly nothing | Rows are transformed in place, so this needs a copy or a longer hold on every hop, all the time. Not built |
| Run only the lost positions again | One row a stream | Wrong bits on the stand-in, which keeps one value a block: some stages have run the lost row, and others have not |
| **Go back to the start of the block** | 8.5 rows a stream, and the prefill in flight | Chosen. It asks nothing new of stages or back ends |

A rewound session is a new attempt for usage, since a record counts each attempt's positions once, in
rising order. The gateway's session stays, so gateways know nothing of rewinds.

## What made it quick

- **Catch-up bypasses the planner.** 600 streams owe about 5,000 rows. In decode microbatches of the
  usual size that is eight rounds, or 1.7 s, and the prefill lane takes 1.3 s to go round. Back to back
  in steps of 256 rows it takes about 0.6 s. These three figures are arithmetic on the Tessaly profile.
- **One probe reopens the ring**, in place of the four that time new stages: 0.1 s instead of 0.4.
- **The ring stays healthy for 0.75 s.** Otherwise gateways move every stream to another ring, which
  costs a whole replay. The price is that a host that has really died is left 0.75 s later.

## A gateway's link

This needed no protocol. The head ends the link's sessions, and their replays find the rows in the
prefix cache. Two things stood in the way. Blocks of an answer were shared only when its session was
released, which could be after the replay had started. And when two sessions had computed one system
prompt at once, nothing after the second copy was ever shared. Blocks are now shared as they fill, and
copies of a prefix have one number.

The first version of that let the newest copy replace the older in the index. Evicting it then hid the
older copy and everything behind it. The index now holds all copies.

## When the cache is really lost

Every stage must run the rows again, since the restarted stage needs its predecessors' output. So
nothing can be kept, and only speed helps. Replays ran within the inter-token target, although every
stream had already missed it. Where replays outnumber the sound streams, they now go in steps that spend
90% of their time on rows. Twenty contexts of 30,000 tokens run at over 85% of the ring's 25,000 rows/s in
`tests/head/test_sharing.py`. Where a ring takes over a part of another's streams, its own are the
majority, and keep their target.

## Measured

`ringserve bench fault`, at 3,000 tokens/s on 10 Gbit/s links, one run each. No stream was lost, every answer
was right, and usage agreed with the clients.

| Fault | Longest gap, p99 | Refused |
|---|---|---|
| A link between two hosts is reset | 0.67 s | 0 |
| The gateway's link is reset | 0.72 s | 0 |
| A stage is killed, and takes 10 s to load | 24.7 s | 380 |

Another run of the second had gaps of 2.2 s. Streams that were only catching up counted as replays, so the
few resumed prompts got the large steps, and every stream queued behind them. A replay is now a session
whose rows were not in the prefix cache.

With 45 contexts of up to 30,000 tokens and `stall_s` at 20, a killed stage left gaps of 28 s and lost no
stream, since the head reports progress for the replays that wait.
