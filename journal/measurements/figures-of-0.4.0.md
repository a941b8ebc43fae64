# The figures of 0.4.0

[Benchmarks](../../docs/reference/benchmarks.md) defines the workloads and a good request. No answer that was checked was
wrong. Loads are output tokens/s, as really offered. Machines A and B are described [below](#method).

| | Target | Result | Verdict |
|---|---|---|---|
| [Chat](#chat) through a reload, 95% good | 4,000, no request failed | 97.4 to 99.8% in six runs at 3,998 to 4,297. None failed. | Met |
| Chat, steady, 99% good | 4,500 | At least 99.5% in five runs at 4,454 to 4,753, and 83% in one at 4,804 | Met on A; on B, one run above the target passed and one missed |
| Chat on [six machines](#separate-machines) | 4,500 | 1,670 in one run, on slow links. The other eight missed, from 986 up. | **Missed** |
| [800 closed loops](#against-the-peers) | 3,000 | 3,104; Ray's graph 2,715 | Met |
| One stream | 101 ms a token | 99.7 | Met |
| `saturate` | Twice the best peer, on half its CPU a row | 20,491 tokens/s: 1.12 times Ray's graph, on 0.58 of its CPU | **Missed** |
| [Failover](#failover-and-overload) | No stream lost; p99 longest gap 12 s | None lost; 7.0 s | Met |
| Three times the target load | Refusals in 1 s; memory flat; 85% of the possible rows/s | 43 ms in two runs and 10 s in one; about 2 GiB; 78% | **Missed** |
| A stage 5x slow | 85% of the possible rows/s | 84.9% (83.0 to 85.1) | **Missed**, narrowly |
| [1,000 stages](#1000-stages) | Serving in 15 s plus `load_s`; 12 GiB; 2 idle cores | 5.6 s; 8.2 GiB; 1.6 cores | Met |
| [83 rings](#83-rings) on many machines | 250,000 tokens/s | 249,277 at 99.8% good, and 249,111 through a reload at 99.0% | Passed 0.3% below the target |
| | 64,000 sessions; 90% of linear | 67,194 sessions with none failed, but 96.2% good; 66% of linear passed and 87% did not | **Missed** |

## Method

Every run has a fresh seed. The parts of `bench/suite.py` ran in turn, three times: `chat` with
`baseline-chat`, and `loops` with `peers`. `results-of-0.4.0/` holds the chat and `saturate` runs.
`first-working` is the first version, commit `62013a6`, which sends equal batches. A single figure is
the median of three, with the range in brackets.

Both machines are 32-core AMD EPYC virtual machines, whose hosts had other tenants.

| Machine | Used for | Conditions |
|---|---|---|
| A | Chat, failover and overload | Up to three clusters on 14 or 16 cores, with other work on the rest |
| B | Chat, the peers, closed loops and 1,000 stages | Nothing else ran. Its cores waited 4 to 77 s for their host in each slot of chat. |

The code is that of 0.4.0, commit `7aed861`, unless a section names another.

**Agents on one machine lend each other pages**, which saves a copy on each link. Separate machines
cannot, and they encrypt rows.

## Chat

![Good requests against offered load](results-of-0.4.0/goodput.svg)

These are full runs, in order of load. Failures are counted over the whole run, and the good share over
the 120 s window, rounded down.

| Run | Machine | Offered | Good, % | Worst 10 s | Failed |
|---|---|---|---|---|---|
| Steady | A | 4,514 / 4,696 / 4,753 | 99.6 / 99.9 / 99.9 | 95% | 0 / 0 / 0 |
| | B | 4,454 / 4,610 / 4,804 | 99.9 / 99.5 / 83.1 | 49% | 0 / 0 / 0 |
| Through a reload | A | 4,047 / 4,090 / 4,297 | 98.0 / 98.7 / 99.7 | 84% | 0 / 0 / 0 |
| | B | 3,998 / 4,007 / 4,276 | 99.3 / 99.8 / 97.4 | 92% | 0 / 0 / 0 |
| Steady, rows encrypted | A | 3,832 / 3,867 / 4,016 | 100 / 99.8 / 99.9 | 99% | 0 / 0 / 0 |
| | B | 3,620 / 3,777 / 3,853 | 98.8 / 98.5 / 95.7 | 77% | 209 / 0 / 0 |
| `first-working`, steady | A | 1,643 / 1,759 / 1,766 | 99.9 / 100 / 99.9 | 99% | 0 / 0 / 0 |
| | B | 1,680 / 1,698 / 1,712 | 98.5 / 100 / 99.8 | 88% | 0 / 0 / 0 |
| `first-working`, reload | A | 445 / 479 / 504 | 66.9 / 84.8 / 86.3 | 0% | 0 / 0 / 0 |
| | B | 357 / 425 / 479 | 71.1 / 67.1 / 70.1 | 3% | 0 / 0 / 0 |

B's cores waited longest for their host in the steady run at 4,804 (33 s) and the encrypted one at 3,620 (77 s).

Most misses are late first tokens, and every failure was an `overloaded` refusal. A reload takes about
170 s, until the old generation has drained. The steady runs had 850 to 930 requests open.

**A busy host costs goodput.** A ring loses about 25 tokens/s for each millisecond that a trip spends on
links and wake-ups, and its stages are 97% busy at the knee. With 0.3.0 on 8 cores, a reload near 4,400
was 99.5% good alone, and 50% good beside a second cluster.

## Other mixes

Each is **one shortened run** of 0.3.0's `3abd16c` on A, with 50 s of warm-up and a window of 60 s. No
request failed. These loads are not searched maximums.
[The journal](../decisions/schedule.md#other-mixes-against-equal-batches) compares the schedule with equal batches.

| Case | Offered | Good | p99 mean gap, ms | p99 first token, ms |
|---|---|---|---|---|
| Light load | 492 | 100% | 121 | 755 |
| Short prompts | 6,871 | 100% | 187 | 505 |
| 32,000-token prompts beside chat | 3,123 | 100% | 192 | 1,480 |
| Bursts | 3,258 | 100% | 190 | 1,964 |
| Stages of 4 to 12 layers | 3,275 | 99.9% | 199 | 1,739 |
| 48 stages | 3,883 | 100% | 150 | 689 |
| `batch_ms` 1.5, `row_us` 8 | 1,465 | 100% | 198 | 1,697 |

## Against the peers

The [peers](../../bench/peers/README.md) run the same model with no HTTP, agents, fencing or usage. Each
cell has the three rounds in order.

| | `saturate`, tokens/s | CPU a row, µs | `streams`, tokens/s | `single`, ms a token |
|---|---|---|---|---|
| ringserve | 20,491 / 20,028 / 20,839 | 120 / 116 / 117 | 3,104 / 3,101 / 3,141 | 99.8 / 99.7 / 99.7 |
| ... rows encrypted | 7,860 / 8,451 / 8,193 | 247 / 235 / 234 | | |
| `first-working` | 12,754 / 13,481 / 12,693 | 177 / 171 / 179 | 2,002 / 2,102 / 2,014 | 106.0 / 106.0 / 107.5 |
| Ray's graph | 17,595 / 18,387 / 18,367 | 208 / 196 / 199 | 2,660 / 2,744 / 2,715 | 103.2 / 102.5 / 103.5 |
| gloo | 11,243 / 10,995 / 11,124 | 235 / 242 / 245 | 2,474 / 2,559 / 2,533 | 102.5 / 101.6 / 102.4 |

The cores waited 1 to 18 s for their host in each slot. `saturate` varies from one machine of this kind
to the next: in [three sets of 0.3.0](final-figures.md) its median was 1.04 to 1.28 times Ray's.

In `streams`, `first-working` also refused about 6,000 requests. For `streams` and `single`, each peer
had 16 cores. One stream's compute alone is 96.5 ms.

In `saturate`, a lap is about 12 ms in stages, 16 ms between them and 11 ms at the head, and the profile
is flat. Twice Ray needs each hop's fixed cost cut by more than half.
[The journal](saturate.md) has the profile, the attempts and what to try next. Ray's rows
cross no socket.

## Failover and overload

These ran on 14 cores of A, whose other cores were heavily overloaded in all but the last two rounds of overload.

**Failover:** 4 rings at 9,459 to 10,027 tokens/s, with 70 s of warm-up and a window of 40 s. Killing a
host interrupted 332 to 374 streams and lost none. The first resumed after 0.6 to 1.5 s, and the p99
longest gap was 7.0 s (6.6 to 7.1). In that window 79% (79 to 83) of requests were good. One run refused
335 requests as `overloaded`.

| Overload | Of the possible rows/s | Slowest refusal | MiB, at the window's start and end |
|---|---|---|---|
| A healthy ring, at about 12,400 tokens/s | 78% (77 to 80) | 10.2 s; 43 ms; 43 ms | 2,042 to 1,845; 2,121 to 1,822; 1,994 to 1,896 |
| A stage 5x slow | 84.9% (83.0 to 85.1) | | About 410 to 430 |

The healthy ring's cache cannot hold the 2,500 streams that 85% would take. A minute is too short to
call memory flat.

## 1,000 stages

On B, the 84 rings served after `load_s` plus 5.6 s (5.5 to 6.0), and idled in 8.2 GiB on 1.6 cores (1.5
to 1.8). On a crowded A they took up to 14.2 s and 2.3 cores. The plot and the table are of 0.1.0's `07259fa`, on 32 cores.

![Start time, memory and idle CPU against the number of stages](results-of-0.4.0/fleet.svg)

| Stages | Serving after `load_s` plus, s | Idle GiB | Idle cores | Of which the loader | `status`, s | `unload`, s |
|---|---|---|---|---|---|---|
| 12 | 2.2 (2.2 to 2.5) | 0.19 | 0.03 | 0.01 | 0.25 | 0.31 |
| 120 | 2.4 (2.3 to 3.2) | 1.05 | 0.13 | 0.02 | 0.25 | 0.32 |
| 1,000 in 84 rings | 5.4 (5.4 to 8.8) | 8.0 | 1.2 (1.1 to 1.3) | 0.09 | 0.34 | 0.73 |
| 1,000 in one ring | 9.5 (9.1 to 10.3) | 6.0 | 0.44 | 0.04 | 0.26 | 0.61 |

The memory is that of `ringserve up`, whose nodes [share pages](../decisions/local-cluster.md).

`bench/fleet_faults.py` reloads under load, kills the loader, and pauses or kills 5% of the hosts. On B,
the 84 rings passed the history checker in three runs of one seed, and reloaded in 80 s (76 to 87). 0.1.0 took
60 s (51 to 84) in turn with them. The deep ring passed once on 16 cores of A, in 67 s.

## Separate machines

One ring ran on six virtual machines of 4 cores, with the gateway, loader and client on a seventh. Three
groups were taken as they came, and two were then chosen for their links. These are all the runs, in
order within each group. Every failure was an `overloaded` refusal.

| Group | Slowest link, MB/s | Offered, and the good share | Failed |
|---|---|---|---|
| As they came | 28 to 44 | Steady, 1,524: 0%; 1,314: 0%; 1,310: 0.1% | 203; 292; 458 |
| Chosen, first | 128 | Steady, 1,605: 11%. Reload, 1,397: 63%. Steady, 986: 0% | 12; 464; 200 |
| Chosen, second | 134 | Steady, 1,670: 99.9%. Reload, 1,291: 96.9%; 1,084: 83% | 0; 265; 11 |

Links were timed once, all at the same time, before the chosen groups ran. Both groups got worse from run to
run. That was not traced, so it may be the machines' neighbours or the schedule.

There is no knee that three runs confirm. The links are slower than the stages, and 4,500 tokens/s needs
about 220 MB/s on each, all the time. [The journal](machines.md) has traces, earlier releases'
runs and next steps. With another ring to go to, a silent failure cost a stream 4.3 to 5.3 s in 0.1.0.

## 83 rings

Each ring had its 12 stages and 6 agents on one virtual machine of 4 cores, **so no row crossed machines**.
They shared one loader, 20 or 32 gateways and 15 client machines. Each line is one full run of `325516c`,
which differs from 0.4.0 mainly in overload, link keys and refused usage. No request failed, and none of
2.4 million answers was wrong.

| Run | Offered | Good | Sessions | Later turns that lost their cache | The loader's cores | `usage`, s |
|---|---|---|---|---|---|---|
| Steady | 249,277 | 99.8% | 44,307 | 4.8% | 0.6 | 14 |
| Through a reload | 249,111 | 99.0% | 45,329 | 26.7% | 0.6 | 13 |
| Steady | 326,890 | 98.2% | 61,524 | 9.5% | 0.8 | 26 |
| Steady | 352,480 | 96.2% | 67,194 | 11.7% | 0.7 | 23 |

One such ring passed at 4,537, and with its one gateway no turn lost its cache. The last two runs were past
the knee, and got worse after the window. [The journal](machines.md#83-rings) has the details.

## A real model

SmolLM2-135M's shape on 8 cores, with prompts of 128 tokens and answers of 64, in tokens/s
(`bench/real_model/compare.py`). One stream is the median of three on a quiet machine, with random
weights. The 64 streams are single runs on a busy one, so only large differences count.

| System | One stream | 64 streams |
|---|---|---|
| ringserve's kernel, 1 stage | 85 | 606 |
| ringserve's kernel, 3 hosts | 61 | 475 and 584 |
| ringserve's PyTorch engine, 3 hosts (one short run) | 6 | |
| llama.cpp, float32 | 53 | 323 |
| llama.cpp, BF16 | 87 | 425 |
| `transformers`, float32 | 16 | 214 |
| `transformers`, BF16 | 26 | 347 |

Float32 is the like-for-like precision: in BF16, many of the peers' answers differed from the
reference. [The journal](../decisions/real-model.md) has latencies, and the cost of batch invariance.

## Parts

These were measured on a busy 32-core machine, mostly once.

| Part | Figure |
|---|---|
| [A gateway](../decisions/gateway-speed.md) | 29,600 tokens/s and 460 requests/s on 0.9 of a core, before a ring of two stages |
| [The loader's core](../decisions/loader.md), among fake nodes | 0.04 cores idle at 84 rings and 0.15 at 336; a reload costs 0.12 and 0.55 s of CPU |
| [A standby's takeover](../decisions/store.md) | 2.9 to 3.1 s after a kill or pause; 0.14 to 0.36 s after SIGTERM |
| Binding idempotency keys | 1,000 in a commit take 19 ms on SQLite and 67 ms on PostgreSQL |
| [Usage](../decisions/usage.md) | 4 µs a batch in a stage. With 83 rings' reports over stub links, the ledger takes 35% of a core, and a query at the peak 10 to 12 s. |
| [The stand-in's kernel](../decisions/stand-in-kernel.md) | 0.18 to 0.27 µs a row and layer; numpy takes 1.6 to 9.9 |

[The fault drills](../reviews/bugs-found-by-fault-tests.md) are listed with what they found.
