# One budget for each device, and reloads that borrow from the cache

## The problem

An overlap reload held two whole generations: 144 GB a device on the Tessaly plan. On an 80 GB device the only choice
was a swap, which at 2,830 tokens/s left 70% of the requests good and refused 400. Two sets of weights take only 46.4 of
the 73 GB, so the other 26.6 GB (811,000 rows) could serve both generations. At 3,800 tokens/s, running answers hold
450,000 to 700,000 rows. So nearly all of that room must be where the traffic is, from second to second.

## Block numbers are names

Free blocks lie all over a cache, and a GPU releases memory in pages of 2 MB or more. So blocks must be able to move.

| Option | Verdict |
|---|---|
| The head renumbers blocks, and each move goes round the ring like a batch | This was the plan, and was not built. The Llama back end keeps each block's parent, by number, inside the block's checksummed bytes, and the released interface lets any plug-in do the same. A move would silently break those links. It would also touch running sessions, stamps, surveys and mirrors |
| Numbers are virtual, and each stage's memory decides where a block lies | Chosen. The head only says which numbers need no memory, as a bitmap of 12 KB |

In host memory the kernel's page table is the indirection: released pages go back with `MADV_REMOVE`, and nothing is copied.
Paged attention on a GPU has a block table anyway, so it can pack its blocks inside `resize`. That has not been built or run.
The stand-in is charged for such packing. A tier in host memory can be more numbers than the device has room for.
Checksums no longer depend on the number.

## Quotas ride on heartbeats

Each head states what it would hold at 27 levels of need: its longest session, tenants within their shares, its running answers, their forecast growth,
waiting prompts, headroom, and idle blocks by age. Each device fills the levels in order for all generations, and the heartbeat
brings back the least quota. Devices never talk to each other, so different splits and standbys need nothing more.
Safety rests on two orderings, and not on the quotas. An agent counts memory from the order until the release is confirmed.
A head uses a block only once every stage has confirmed it in this epoch.

Simulated with the real cores (`python -m bench.simulated_reload chat+borrow:3900`, seed 1), each row adding to the one before:

| Change | Offered | Good | Worst 10 s | Refused | Reload |
|---|---|---|---|---|---|
| Headroom of 1/32 of the cache. Idle levels ask for the blocks that a cache has | 3,837 | 89.8% | 27% | 489 | 287 s |
| Headroom by the rate at which a cache fills. Idle levels ask for 1 s more. Finer steps | 3,791 | 94.8% | 61% | 0 | 282 s |
| The gateway [moves conversations](moves.md) by room, and does not prolong a drain while memory is short | 3,775 | 99.8% | 98% | 0 | 169 s |

**The wrong guess** was that comparing idle blocks by age gives one LRU over both caches. It is a ratchet. The new cache had
only young idle blocks, since it was short, so it asked for nothing older and stayed short. It kept 4 s of conversations
while the old one kept over 16 s. The old one also held 47,000 rows of headroom for its last two answers. The hit rate fell
from 55% to 25%.

Seeds 2 and 3 were 100% good at 3,018 tokens/s with none refused, 88.6 and 99.4% at a mean of 3,981, and 78.1 and 95.1% at 4,190.
Near 4,000, running answers hold about 700,000 of the 811,000 rows. The rest keeps a conversation for about 5 s, which is the
median pause, so about half of the later turns are read again. Only a tier in host memory can move that limit.

On shaped hosts at 10 Gbit/s, with every answer checked, a warm-up of 60 s, and one run of each:

| Version | Offered | Good | Worst 10 s | Reload | Fullest device |
|---|---|---|---|---|---|
| The first row above | 3,460 | 95.6% | 69% | 237 s | 73.0 GB |
| The third row, with other work on hops and steps | 3,544 | 99.8% | 97% | 200 s | 73.0 GB |
| The same, with room assured for one session of each generation | 3,652 | 98.3% | 85% | 174 s | 73.0 GB |

## What else was changed on the way

- **At first running answers kept their room without exception.** One generation's long answers could then fill the
  shared room, and leave a preempted answer of the other with none for minutes. Now a plan must leave room for one request in
  each generation, and that comes first. This also removed a special order for long prompts.
- **Tenants' shares were of each cache alone.** In simulation, one tenant's long answers in the old generation got 9 of another's 14
  requests to the new one refused. Shares are now of the whole room, and come before running answers: none was refused.
- **A load failed at `place_s` while long answers held its room,** so the prompts that had been refused for it were refused in vain.
  It now waits, as a drain does. Preempting those answers would stall streams for a load that may yet fail.
- **A ring that is down has no head to lend its cache,** so a load that was meant to mend it could never start. The loader
  could retire such a ring first, but not one that breaks after the new ring is placed. The agent empties its cache after `hung_s`.
- **A new stage took all the free room.** On a standby, the first generation's would have shut out the second's. It now takes only what its mirror holds.
- **Three sets of weights fit in 73 GB,** and would leave 3.4 GB of cache. So the loader lets a third set borrow nothing.

## The check that is independent

The stand-in must fail like a GPU, across processes, and count memory that only the keeper still holds. Each allocation
is a byte-range lock on an empty file that stands for the device. The lock belongs to an open file that travels with the
memory, so the kernel frees it with the last holder. A table in shared memory would have needed its own cleaning after each crash.
