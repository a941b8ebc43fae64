# Figures that were not timed again

[The manual](../../docs/reference/performance.md) gave these until 0.14.0. Reloads, other workloads and faults were timed with an earlier
scheduler, mostly at commits that led to 0.8.0, and [the figures of 0.8.0](figures-of-0.8.0.md) lists those runs. The control plane was timed
[for 0.11.0](cost-of-the-one-log.md).

Unless a line says otherwise, the cluster is one ring of 12 stages on six shaped hosts at 10 Gbit/s, with the stand-in model and default
settings. It had 8 cores of an AMD EPYC virtual machine, beside up to three such clusters. Runs with over 5% of their CPU time stolen are left out.

## A whole reload, with the earlier schedule

`ringserve bench chat --link 10 --rate RATE --reload --set stand_in.device_gb=73` scores a whole reload. The aim is 95% good.

These are three runs of `1f816001`, shortly before 0.10.0, with `--rate 4000 --seed 1` under `taskset -c 0-7`. They had a 32-core
machine to themselves, with under 0.1% stolen, and took turns with three runs of 0.8.0.

| On 80 GB devices | Result | Target | Against 0.8.0 |
|---|---|---|---|
| Offered | 3,814 to 3,822, and none refused | 3,800: met | The same traffic |
| Good | 99.1 to 99.2% | 95: met | No difference |
| Good in the worst 10 s | 87 to 92% | 95: missed | No difference |
| Reload | 174 to 176 s | | No difference |

A difference counts only if it exceeds the range of 0.8.0's runs. [The journal](../measurements/cost-of-the-bug-fixes.md) has every run.

Higher loads were timed only before 0.8.0:

| Device | Runs | Offered | Good, % | Refused | Reload, s | Target |
|---|---|---|---|---|---|---|
| 80 GB | 3 | 3,920 to 4,010 | 95.0 to 97.6 | 0 | 169 to 176 | |
| Room for two generations | 1 | 4,070 | 94.2 | 0 | 292 | 4,600 within 300 s: missed |
| | 1 | 4,490 | 95.0 | 0 | 311 | |
| | 1 | 5,450 | 65.4 | 2,561 | 292 | |
| The same with 0.7.0 | 1 | 4,120 | 80.3 | 703 | 282 | |
| | 1 | 5,490 | 58.2 | 3,187 | 276 | |

A still earlier commit, on a busier machine, was only 74 to 95% good at about 3,800 tokens/s on 80 GB devices.
At about 4,000 tokens/s, a reload's worst 10 s were 72 to 89% good.

If hops cost nothing, the stages and links would allow 5,010 tokens/s, or 4,410 at 2.5 Gbit/s. At that speed, two runs at
3,520 to 3,550 were 98.0 to 99.8% good in the first 120 s of a reload.
[The journal](../decisions/two-generations-in-a-round.md) explains each missed target.

## Other workloads

| `ringserve bench` | Runs | Result |
|---|---|---|
| `agents`, 100 of them, on 4 cores | 3 | 100% good, with 3.6 to 3.7 million live tokens |
| `agents`, 60 through a reload | 2 | 95.2 and 97.2% good, in reloads of 256 and 293 s |
| A cold prompt of 128,000 tokens, on loopback | 1 | 10.0 s, where the stages allow 9.5 |
| `single` | 3 | 101 ms a token, of which 96.5 are compute |
| `streams`, 800 closed loops | 3 | 3,250 to 3,320 tokens/s, and none refused. That fills the ring: one run through a reload, on 4 busy cores, refused many |
| `overload`, at 13,270 offered | 1 | 3,570 good tokens/s, against a target of 4,600 |
| `tenant`, a small tenant beside a flood | 1 | 100% good |
| Mooncake's trace, on 4 cores | 1 each | 86% good at 444 tokens/s, 45% at 531 and 64% at 606. Beside it, 0.7.0 had 46, 11 and 23%. One more pair, at 355 and 289, was 4% good for both, for no known reason |
| `weights`, a ring and a standby | 3 | 1.3 to 1.6 times the links' floor, against a target of 1.3. Chat at about 3,000 stays over 99% good |
| `weights-fleet`, 84 rings on 28 shared cores | 1 | 1.87 times the floor. The source sends 1.06 copies |

## Faults

`ringserve bench fault --fault KIND` strikes at 2,450 to 3,150 tokens/s. **No stream was lost.** Trouble lasts until every later
5 s is 95% good again, so one poor span can lengthen it greatly. Targets are in brackets.

| Fault | Runs | p99 of the longest gap, s | Trouble, s | Refused |
|---|---|---|---|---|
| A link is reset | 3 | 0.7 to 0.8 (0.7) | 0 to 5 | 0 |
| A live host is replaced | 1 | 0.4 (0.7) | 15 | 0 |
| A stage is killed | 3 | 0.9 to 1.0 (1.5) | 0 to 5 (5) | 0 |
| An agent is killed, the head's too | 6 | 2.2 to 2.8 (3) | 5 (10) | 0 |
| A gateway is killed, and clients [resume](../../docs/reference/http.md#resuming-a-stream) | 6 | 0.5 to 1.1 (2) | 0 (5) | 0 |
| A gateway loses power, and clients resume | 6 | 10.5 to 11.3 (17) | 10 (20) | 0 |
| The head's host is lost | 3 | 11.2 to 12.7 (13) | 15 to 50 | 0 |
| A host is cut off, drops large packets or has an unkillable stage | 9 | 10.7 to 13.4 (11) | 10 to 50 (15) | 0 |
| A host loses packets in bursts | 3 | 12.6 to 18.1 (11) | 20 to 50 (15) | 0 to 4 |
| A link or a stage is five times slower | 6 | 0.4 to 0.7 | 15 to 90 (15) | 0 to 7 |
| A host is lost in a reload, with `load_s = 120` | 3 | 10.5 to 14.3 (15) | 15 to 50 (30) | 484 after one run's window |
| A rack of two hosts is lost, with two standbys | 3 | 12.0 to 13.8 (15) | 15 (30) | 0 |
| A second host is lost, 30 s after the first returned | 4 | 27.5 to 31.0 (25) | 30 to 90 (40) | 0 to 2 |
| A host is lost under 60 agents | 4 | 25.5 to 41.6 (20) | 40 to 90 (40) | 0 to 57 |

On the [replicated store](../../docs/guides/replicated-store.md), the first two rows were timed for 0.11.0 on four cores of a machine that was over 95% busy,
and the last on 32 idle cores:

| The leading loader and etcd's leader | Runs | Result | Target | Command |
|---|---|---|---|---|
| Die: seconds until a load is saved | 5 | 2.9 to 3.0 | 5 | `python bench/store_failover.py` |
| Hang | 5 | 3.0 to 3.8 | 5 | The same |
| Are lost with a host: p99 of the longest gap, s | 3 | 10.9 to 11.4 | 15 | `ringserve bench fault --fault lose-control-plane --link 10 --warm 25 --window 35 --tail 3` |

That short warm-up offers 2,150 to 2,330 tokens/s. With the default warm-up on the busy cores, the gap was 16.7 to 20.7 s, and
15.0 s when only the host was lost.

## The loader under a fleet

`ringserve bench control` runs a loader with 1,000 light hosts and 64,000 sessions. In single runs on 4 shared cores, it idled on 0.19 of a core,
and `status` took 1.4 s. In three runs on 32 idle cores, a new leader heard every host after 6.2 to 6.4 s, against a target of 5.
A usage report that includes those running sessions took 4.0 to 4.1 s, against a target of 3. Booking them on one thread takes 3 s of that.
A period that starts or ends within an hour adds about 20 µs for each request of that part hour.

## Idempotency keys

`bench/keys.py` asks a real loader about keys, with 1.5 million stored, which is a day at 17 requests a second. The target is
4,000 keyed requests a second. These runs of 0.11.0 shared 4 cores with other jobs, on an overloaded machine.

| Store | Runs | Most requests a second | At 4,000 a second: median wait, p99 |
|---|---|---|---|
| The default, with three copy holders | 3 | 6,260 to 6,480 | 81 to 104 ms, 237 to 271 ms |
| Replicated | 3 | 5,000 to 5,140 | 158 to 167 ms, 382 to 574 ms |

A loader whose cache of keys is missing builds it again in 30 s, and keyed requests wait meanwhile.

## BF16

With AVX-512 BF16, one AMD core does large products 1.8 times as fast in BF16 as in float32. BF16 changes SmolLM2's perplexity by about 0.05% or less.
[The journal](../decisions/bf16.md) has every run, and what checking memory costs.
