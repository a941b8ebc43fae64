# The data path

> Partly overturned: [agent structure](agent-structure.md) and [links](links.md) replaced its structure and its sockets.

A row is 16 KiB, and the user's ring moves about 14,000 of them a second through 12 stages and five
links. With no compute delay the same path has to beat pipelines that have no HTTP and no agents.

## What was known before

Prototypes of 6 agents and 12 stages, with no HTTP:

| Design | Rows/s |
|---|---|
| Rows through Unix sockets between agent and stage, 8 cores | 18,000 to 24,000 |
| Rows in shared memory, descriptors on the socket, 8 cores | 45,000 to 51,000 |
| The same on 24 cores, one thread receiving and sending | 55,000 to 68,000 |
| The same, with a thread for each direction | 85,000 to 96,000 |

Forked stages took 1.5 MiB and 1.5 ms each, against 13 MiB and 27 ms for fresh interpreters. So:
shared memory, a thread for each end of each link, and stages forked from a preloaded parent.

## Decisions

**One thread decides; the others only copy.** The link threads could have taken a lock and handed
batches straight to stages, which saves two wake-ups of seven on each host. That was not built. With
one thread the fence needs no lock, and the simulator runs exactly the logic that ships.

**A window instead of credit.** Our first plan was to give each hop credit. Here the head bounds the
batches in the ring at 512, and every leg has a sparse buffer for each. No hop can be full, so there
is no credit to lose on a reconnect and no cycle to deadlock. The price is address space (2.6 GiB a
leg), and a trimmer that gives pages back after a burst.

**Stages keep no sessions.** Each row's entry names its cache slot and the slot before it. The
alternatives were a block table with every decode row (2,048 entries for a full context), or sessions
in each stage and messages to free them. The entry costs 72 bytes beside 16,384, and the real model
ran on it unchanged.

**Batches are never split, and turns join them.** The convoy in the first simulation cut prompts anew
at every stage. Joining small batches gives the same freedom, and keeps buffers equal.

**No checksum.** Frames first carried XXH3, expected to cost 0.3 µs a row. In a profile of `saturate`
the ten passes took 6.8% of all samples, against 10.9% for the ten socket copies: the hash is what
meets the cold memory. It protected nothing that TLS did not, except on a link that had dropped TLS
behind a local proxy. That case was a leak as well, so a link now drops TLS only when both ends see
the same addresses and ports.

## What a link costs

One loopback link, batches of 64 rows, wall time a row, on a machine that was busy with other work
(`experiments/link_costs.py` repeats it):

| Way | µs a row | Kept |
|---|---|---|
| The system's default congestion control, which was BBR | 7.8 to 8.3 | Between machines |
| With a checksum at both ends | 10.9 | No |
| Reno | 4.0 | On one machine |
| Reno and 4 MiB buffers | 3.2 | No: on a stock kernel, asking for them shrinks the buffers |
| `sendfile` from the shared memory, to save a copy | 6.6 | Only with [huge pages](running-ahead.md) |
| TLS | 22 to 26 | Between machines, until [sealed rows](sealed-rows.md) |
| TLS through memory buffers of 112 KiB | 19 | No: too little for a second implementation |

TLS is slow because Python's `ssl` takes one 16 KiB record a call, and this OpenSSL encrypts at
2.6 GB/s, which is 6 µs a row at each end. One link then carries about 40,000 rows/s, above a
Tessaly ring's ceiling of 25,000. Kernel TLS was not available to try.

A stage with one layer spent its time waiting for rows that another core had written. Claiming the
next row with `prefetchw` while loading this one took that from 1.5-2.2 to 1.0-1.5 µs a row.

## Wrong guesses

- That a wake-up costs about 100 µs. On a busy virtual machine a core that has slept for 8 ms took
  220 µs to wake, and everything that it then did ran on cold caches: eight small numpy calls took
  164 µs. One stream's token took 119 ms there, against 96.5 ms of compute. No single step was more
  than 3 ms of the difference.
- That links could be left out of the schedule's model. With TLS they cost ten times what a stage of
  one layer does, and the first convoy schedule fell from 4,000 tokens/s to under 300.

## When a ring's shared memory cannot be made

It used to be made as a host joined a ring, where nothing could take an error. So the agent exited, and
took the serving generation with it. Catching the error there would have needed a new event, a back-off
and a way to tell the loader, all of which a stage's start already has. So the first start now makes the
memory and the senders, and a failure is that stage's. With the agent's address space capped, the load
fails by name, and five such loads in a row left it at 38 descriptors and 9 threads.
