# A loader for thousands of nodes

## The problem

1,000 idle hosts took 0.85 of the loader's core. After a 5 s pause they needed 42 s to come back, and 84 rings could not
fetch weights, since their hosts lost the loader as the load was saved.

Real agents are a poor instrument for this: 504 of them take 30 GB and more than six cores while idle. `bench control` has light nodes
instead, hundreds to a process, with the real dialling code and messages. On `c23142a` it showed the same faults: 0.76 of a core at rest, and
after the pause no host was back within 77 s, so the load failed.

**All figures here are single runs on six cores, which the light nodes shared with the loaders.** At most 1% was stolen.

## The storm

It had five parts, each of which fed the next.

1. After 3 s of silence a node hung up, and a loader that woke dropped the rest. So any stall cost a handshake for every link.
2. Nodes dialled again every 0.2 s, at every loader, for two links each.
3. A handshake with client certificates costs each end 3.1 ms under OpenSSL 3.0. We had guessed 0.7. It ran on the deciding thread, which was
   therefore silent again.
4. uvloop accepts one connection a turn of the loop, and a turn had a whole review in it.
5. **A full lobby ended each handshake that was a second old,** to make room for one that would be ended in turn. We found this last. With the
   other four mended, 266 of 2,064 nodes joined in three seconds, and no more in two minutes. With it mended too, all joined in 8 s.

| Option | Result |
|---|---|
| A thread that answers nodes while the loader is busy | Not built. It does nothing for a paused process, and holds nodes to a leader whose store is stuck |
| A process in front that ends all TLS | Not built. Each message would cross twice |
| **Keep a silent link, and dial only the other loaders** | After the pause no host dials at all. All had an answer within 2.1 s |
| Gateways still hang up, so that no stale key is bound | At 4,000 stages, saving a load silenced the loader for 3 s, and 64 gateways joined 186 times. All were heard after 14.6 s. They now keep the link and send no `Bind` on it: 2.4 s, together with a faster save |
| **A standby holds its callers until it leads**, for 5 s | With three loaders and 2,064 nodes, the last joined 70 s after a pause, in 4,855 joins. Each refusal brought a new handshake, and dials under way were cancelled every 10 s |
| **The same, for as long as it takes** | 22 s and 2,411 joins, with the cores 85% busy |
| **The link for usage goes only where the leader was found** | A quarter fewer handshakes with two standbys, by count. Not timed alone |

asyncio cannot take over a TLS session from a thread. So the loader's end is a small layer over `SSLObject`, whose handshake steps run in a pool.
First steps have a pool of their own, or every handshake's second step would wait behind all first ones.

## Reviews

We meant to review ring by ring. But a ring's step depends on all others through `rings_at_a_time`, room and shared standbys, and every
timer lives only while each review asks for it. So reviews stay whole, and are skipped: one that wrote nothing and read no clock is a fixed point until
news comes. `Review.now` notes that it was read, so no decision has to declare its timers. At rest only the judges of health run, twice a second.

| 1,000 idle hosts | Cores |
|---|---|
| Before | 0.76 |
| Fewer signs of life on the links for usage, and the lighter TLS layer | 0.55 |
| And reviews skipped | 0.24 and 0.26. A quarter of that is the judges, and most of the rest is one status and one answer a second for each host |

The simulator and the core's tests make each skipped review anyway, and require that it changes nothing. They also work out every node's assignment
after each change. That found a bug at once: retiring a ring that had moved takes its move out of *every* host's tombstones.

Reviews that slowed to 2 a second during long waits ended two tested drains late, and were taken out. So a fleet with a broken ring is still reviewed
ten times a second, in at most a quarter of the loader's time.

A swap of 84 rings, four at a time, took 44 s among light nodes that load at once. Checking room for only a host's own stages then cut its reconciler from 25 to 8 ms.

Three costs grew with the square of the fleet: all assignments were worked out at each step of a rollout, each host was told of all holders of a
model and of new routes whenever any host came or went, and saving a load compared every pair of rings (1 s at 334 rings).

## Gateways' assignments

Changes field by field would need a second form of every field, and a signature that `recover` could check without the whole. A patch on the
signed bytes needs neither. One ring's retirement, in bytes:

| | 1,000 stages | 4,000 |
|---|---|---|
| Whole, with what `recover` needs not packed | 905,000 | 3,672,000 |
| Whole, zlib | 86,000 | 324,000 |
| Whole, zstd | 9,200 | 35,000 |
| `zstandard`, level 3, with the last as a dictionary | 675 | 10,500 |
| **`pyzstd`, level 1, with the last as a prefix and long matches** | 553, in 1 ms | 897, in 10 ms |

Over a whole reload, which also brings a new pin, a change fell from 273,000 bytes to 2,000. The loader and each gateway still encode or decode the whole.

## Booking

| | A report at 64,600 running requests |
|---|---|
| A thread of the loader | 52 s, while tests shared the cores |
| **A forked process**, which asks the core for a fresh word wherever it used to read it | 6.6 s, and 5.8 s with reviews skipped |
| And the answers to a query in one transaction. The light heads also stopped reporting running requests, which real ones never did | 3.7 s |

Each host of a ring reports the same requests, so the number of transactions matters most. Alone, a report's facts took 1.7 s in one and 4.3 s in
three. 7,400 requests a second took 1.2 cores in transactions of 0.25 s, and 0.54 in those of 2 s. So a busy ledger gathers for longer.
On PostgreSQL, arrays in place of a statement a row took that report from 6.1 to 2.0 s, with that same change to the heads.
What is left is 23 µs a request, spread evenly over Python, zlib and the store. More needs a second booking process, or C.

Expiry deleted 2,000 details a booking, which would have fallen behind. It now also uses the time in which reports gather. That was not measured, and
nor was a ledger of more than a million requests, whose index no longer fits in the cache.

## Results

| | 1,000 hosts, SQLite | Three loaders on PostgreSQL | 1,000 stages on 500 hosts, SQLite | Four times that | Four times, PostgreSQL |
|---|---|---|---|---|---|
| Cores at rest | 0.21 | 0.26* | 0.16 | 0.54* | 0.54* |
| Cores with traffic | 0.64 | 0.55 | 0.51 | 1.14 | 1.06 |
| Longest wait to be booked, steady | 1.0 s | 0.8 s | 0.8 s | 3.8 s | 4.3 s |
| A usage report | 3.7 s | 4.7 s | 2.7 s | 16 s | 26 s |
| Slowest `status` in a reload | 1.4 s | 1.5 s | | 2.3 s | 2.6 and 3.6 s |
| After the pause: all joined, all answered | None left, 1.4 s | 4.1, 5.2 s | | None left, 2.4 s | 22, 26 s |
| After the kill: a leader, all joined, all answered | 1.2, 4.6, 5.4 s | 2.7, 5.2, 6.8 s | | 2.1, 11, 12 s | 2.3, 13, 15 s |

\* Before the judges and the ledger's check of accounts slowed down in large fleets, which took the first column from 0.28.
The last column's last two rows are of a run with little traffic. No load failed.

`weights-fleet` with 40 real rings and `--layer-mb 1` kept the six cores full. On `c23142a` all 241 hosts hung up as the load was saved, and 172 once more
soon after. A third of the loader's samples were in sending, as one of thousands of processes that wanted a core. Now no host lost its link.
Both fetched in about 100 s. 84 rings did not fit those cores.

## What faults of one process showed

The loader and the ledger were each killed or paused alone under traffic, on both stores and on a full disk. Every row was booked once. A dead host
was replaced as soon as on `c23142a`: 4.6 s after a kill and 1.6 s after a pause, and 1 s later beside a loader that ran for 5% of the time.

Three things were wrong. `status` showed no problem while the ledger was paused. A standby went on holding a caller whose credential had been
rotated out, and let it in on taking the lead. And with several loaders behind one address, a node that reached a standby was held for good.

With one address, a node still keeps a silent link for 13 to 23 s. Dialling that address at once would bring the storm back to every cluster with one loader.
