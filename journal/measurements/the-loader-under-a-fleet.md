# The loader under a fleet's standbys, keys and losses

This follows [a loader for thousands](../decisions/a-loader-for-thousands.md). **Each figure is one run of `bench control` on four cores,**
shared by the loaders, the light nodes and PostgreSQL (one server, default settings). At most 1% was stolen.

| Question | Result |
|---|---|
| Does booking keep up past a million requests? | Yes. At 7,400 a second for 7 minutes (3.1 million, 1.4 GB), a booking grew from 1.2 to 2.8 s and held more. Usage waited 8.5 s at worst |
| Does `Bind` keep up? | A lookup and a binding took 0.14 s at p99 with 1,900 keyed requests a second, and 0.30 s with 7,400. In a reload, 0.5 and 2.3 s |
| Does a reload end if 9 of 84 whole rings are lost with the leader? | Yes, 24 s after the kill. The nine takeovers shared one review of 0.3 s, so signing every assignment again was left as it is. The store's primary was not lost |
| 1,000 hosts on SQLite, under a profiler, after the first change below | 0.19 cores at rest, `status` 1.4 s, a report 3.2 s, all heard 7.3 s after a kill. Before it, under a heavier profiler: 0.24, 2.1 and 5.3 |
| A report at 64,600 sessions on PostgreSQL | 3.0 to 4.1 s in five runs |

## What was wrong

**A report's time was not linear.** At four times the size it took 25 s, of which booking its answers was 12. A stale event made the ledger
book without gathering, so the query's later steps each waited for a backlog: 9 s, and now 0.2 s. It took 19 s on a ledger of 3.1 million.
The rest is 20 to 40 µs a request, with no hot spot.

**A host's assignment was 47 KB,** mostly pins. It now goes as a patch, which was 130 bytes and took 0.1 ms to make.

**Questions about links stalled a new leader.** With 54 standbys and 64 gateways it sent 14,233, each with a whole pin. It then noticed its own
stall, listened again, forgot the questions and sent 13,215 more. Each also made an agent start a process. They now carry no digests, start no
process and outlast a stall. Its next large review came after 4.5 s in place of 5.1, so their number is still a cost.

**Late hosts lost their stages.** `LISTEN_S` guards no promise, since a leader also waits for most marks. But a new ring cannot start on a host that has not
heard of it, and that looked like the host's fault. On saturated cores, hosts needed over 12 s to stay joined, and seven healthy rings moved. On the core alone,
joins up to 3 s late moved nothing in 60 seeds, and up to 5 s late moved a ring in 2. A ring that has not served now gives a host 15 s, unless a
neighbour or an older ring speaks against it: none moved in 450 seeds. A first rule, only for hosts that had never joined, missed those that joined and fell silent.

Four threads in each pool for handshakes, holding usage's handshakes while a leader listens, and caching a ring's hosts were not timed alone.

## Not taken

- [One send for each link and turn of the loop](../experiments/one-send-a-turn.patch): all were heard after 6.8 s, against 6.6 s.
- A handshake costs each end 4.3 ms here, because the machine's OpenSSL settings prefer P-384. With X25519 it is 1.1 ms. The choice of group is the administrator's, so the product does not override it.

## 800 streams in a fresh clone: a miss

`scripts/start` at `212dc837` ran under `bench streams --url` (seed 617161164), all on four cores that were 86% busy. A reload took 64 s and the rollback 110 s.
No stream that had begun failed, and none of 4,053 answers was wrong. But 18,813 requests were refused, counting each immediate retry: 18,373 as `overloaded`
and 440 as `gateway_full`. It delivered 1,846 tokens/s. This one run does not tell how much of that the few cores caused.
