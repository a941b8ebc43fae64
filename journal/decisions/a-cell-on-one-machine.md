# A cell on one machine

## The problem

The only measurements of 84 rings came from rented machines, once, while they were starved. Routing, early replay and
shedding could not be tried at the size that they are for. A busy ring needs five cores, so 32 rings need 166.

## The options

| Way | Real code | Cost | Outcome |
|---|---|---|---|
| Slowed time: a preloaded library slows the clocks and waits of the benchmark's processes | All | 32 rings, ten times slower: 57% of 32 cores, 32 GB, 11 minutes for one scene | `ringserve bench cell --slowed N` |
| Light rings: the tests' `ModelRing` behind real gateway cores, in simulated time | Gateway, agent and head cores | 0.2 to 0.5 s of CPU for each second of a ring | `bench/light_cell.py` |
| A lighter model of a ring, with no agents | Gateway and head | 0.17 s | Not built. It was no cheaper than `ModelRing` (0.18 s), and it copies the stages' policy |

Both play the same scenes, which are data (`proof/bench/scenes.py`), and the same function scores both.

- **A lost node is stopped, not unplugged.** TCP keeps real time, so in slowed time its retransmissions would betray an
  unplugged host N times too early. A stopped one tells nobody anything.
- **A cell's stage has one layer that takes as long as Tessaly's eight.** That saves seven eighths of the arithmetic, in
  the stages and in the check of the answers.
- **Streams that a loss met** are found from the ring's mark in their event ids. Streams that stay silent for over 2 s
  are added, so that one which never moves still counts against the product.
- **Every bill is compared,** request by request. The history checker only bounds the totals, and holds every chunk in memory.
- **Light rings can be divided among processes** (`--shards`). In one process, 84 rings needed over half an hour to warm up.

## What failed

- The first library left out `pthread_cond_timedwait`, which seemed unused. Python's threads wait for the global lock
  there. Their deadlines had always passed, so they spun, and a ring served nothing.
- The first `overload` had 2.1 times the usual traffic. Light rings of 0.10.0 carried 5,100 good tokens/s under that, so
  it was hardly an overload. It is now 2.5 times.
- Scenes share one warm-up, so a loss spoils the answers that began in the scene before it. On four rings, `steady`
  read 54% good before `lose-host`. Put a scene whose good share matters last.
- **Slowing by three does not hide stolen time.** With 22 to 28% stolen and 64 to 72% busy, three cells of 4 and 5 rings
  were under 3% good. Slowed by six, with 33% stolen, one ring had a usual median gap of 153 ms.

## Does slowed time tell the truth?

A host is lost, on 0.10.0. Each line is one run. Gaps are the longest of each stream that the loss met, in seconds.

| Rings at a rate | Time | Stolen | Streams | Median | p99 | Longest |
|---|---|---|---|---|---|---|
| 4 at 2,500 | Full speed | 0.7% | 397 | 3.96 | 7.35 | 7.73 |
| | Full speed | 13% | 390 | 4.98 | 9.15 | 9.53 |
| | Three times slower | 22% | 457 | 4.77 | 8.71 | 9.05 |
| 32 at 3,200 | Ten times slower | 0% | 417 | 2.66 | 3.57 | 3.97 |
| | Light rings | | 450 | 2.67 | 3.93 | 4.13 |

Slowed time and light rings agree closely, and they share only the product's cores. Slowed time lies between the two runs at
full speed, but it had so much stolen that this comparison is weak. It should be repeated on a quiet machine.

Both are kinder than real machines near capacity. Light rings have no cost of CPU in gateways or heads, and slowed time makes every
core N times faster.

## The scenes, before and after

One run each, on one seed. Light rings of 0.12.0 are from 8b3abecb, before the head's last changes.

| Scene, on light rings | 0.10.0 | 0.12.0 | Target |
|---|---|---|---|
| `sick`, 10 rings: good | 91.2% | 98.6% | 99% |
| `slow`, 10 rings: good | 99.8% | Not run | 99% |
| `overload`, 4 rings: good tokens/s a ring; later turns | 2,942; 17% | 3,887; 72% | 4,000; 85% |
| `crowd`, 4 rings: back after; later turns | 10 s; 43% | 15 s; 84% | 10 s |
| `shortage`, 10 rings: back after | 10 s | 0 s | 10 s |
| `lose-tenth`, 10 rings, with no gateway or loader lost: good; back after | 92.4%; 5 s | 92.3%; 5 s | 85%; 15 s |
| `false-alarm`, 32 rings: good | 100% | Not run | |

In the overload no turn lost its cache, but 1,732 of about 7,000 admitted requests had a late first token. So the head admits too many.
No run of 84 light rings has finished: each was stopped for lack of CPU time.

| 32 real rings | Slowed | Machine busy | Median gap | Good | Met streams within 2 s; their p99 | Busiest thread |
|---|---|---|---|---|---|---|
| 0.10.0, `lose-host` | 10 | 57% | 159 ms | 99.5% | 0%; 3.57 s | 0.69, a gateway |
| f2036007, `lose-host` | 9 | 75% | **237 ms** | **0.6%** | 97.1%; 2.22 s | 0.49, a gateway |
| The same run, `lose-head` | | | | **3.4%** | 44.9%; 3.32 s | |

No time was stolen, no stream was lost, and all 75,641 answers and their bills were right. **The run of f2036007 must be repeated.**
Sixteen processes of light rings shared its machine at idle priority, which was a mistake. So it does not show whether they or the new
head and hops made its gaps so long.

One real ring, 20 to 25 s into the same traffic, points to a thin margin. With about 240 streams, 0.12.0 had a median gap of 183 ms (slowed
by seven, on one core, 16% stolen). With about 280, 0.10.0 had 153 ms (slowed by six, on five shared cores, 33% stolen). The limit is 200 ms.
