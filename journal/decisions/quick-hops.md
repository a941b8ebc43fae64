# What a hop costs, and a native pump

This overturns "a native relay was not built" in [links](links.md), and "naps, not a spin" in
[running ahead](running-ahead.md).

**The problem.** The simulation matched real runs only if a hop took about 0.8 ms, and gave 13 to 17% more
goodput at 0.1 to 0.4. Nobody had timed one. Agents and senders also took 240 of a row's 435 µs of CPU.

**The result.** A hop did take about 1 ms. Taking Python off each record and each flag saved a tenth to a fifth
of that, and about a tenth of the agents' CPU. The aims of 0.4 ms a hop, 220 µs a row and 13,000 tokens/s in
`saturate` were all missed. Most of what is left is the kernel's: TCP between namespaces, and waiting for a core.

All figures are from virtual machines (AMD EPYC), on shaped hosts at 10 Gbit/s unless stated. No answer was wrong.

## A trip, accounted for

`experiments/hop_trace.py`, under chat at about 3,400 tokens/s, on 8 cores of a busy machine. Each column is one
run of about 1,000 trips of 100 rows. The tracer then added up to 0.05 ms to each step.

| ms a trip | Before | Native pump and flags alone | One hop before: p50, p99 |
|---|---|---|---|
| Twelve steps | 143.5 | 144.6 | |
| Five wires (the roofline) | 6.8 | 7.0 | |
| Five links, beyond the wire's time | 3.0 | 2.5 | 0.35, 3.5 |
| Eleven stages wake after their flags | 2.4 | 2.2 | 0.17, 1.5 |
| Waiting behind the decode step before | 4.2 | 3.6 | 0, 3.4 |
| Steps that oversleep | 1.0 | 0.8 | 0.016, 1.6 |
| From the last stage to its agent, and on to the head | 0.4 + 0.8 | 0.4 + 0.8 | |
| Behind prefill, or a late agent | 0.3 | 0.3 | |
| **Lost in all** | **12.1** | **10.6** | |
| Then, at the head, until the next step starts | 3.2 | 3.3 | |
| A device's gap between two queued steps | 0.23 | 0.21 | |

Decode steps follow each other closely, so each delay is paid again by the steps behind it. That makes the tails
count for more than the medians. A millisecond of a trip is worth about 0.8% of the goodput at the knee (computed).

## The design

- **Python decides for a run of rows, and C carries it out.** The outbox and inbox stay cores, so the simulator
  runs them. `_pump.c` cuts a run into records, waits for the window, and stops when a new batch is handed in.
- **The cipher stays that of `cryptography`.** In cache it does 17 GB/s, and this system's OpenSSL 3.0 does 2.2.
  That would cost about 60 µs more a row over five links. So C takes the interpreter for each cipher call, and
  runs no bytecode. **So the sender keeps its process,** though no longer a thread that only takes orders.
- **Prefill fills the wire until a decode batch is due.** It used to stop at the announcement, 3 ms before. This
  was not measured alone.

## Each change alone

Four stages on three cores, one run each of about 220 trips. Three cores collide far more than a real host's.

| A stage wakes within a host, ms | Mean | p50 | p99 | |
|---|---|---|---|---|
| Native flags, with naps | 0.40 | 0.10 | 3.3 | |
| Spinning around the due time | 0.28 | 0.04 | 3.3 | Kept; no more CPU |
| ... with `sched_yield` in the spin | 0.35 | 0.06 | 3.8 | |
| Spinning, and the stand-in yields before its arithmetic | 0.18 | 0.05 | 1.8 | Kept |
| ... and time slices checked after each record and batch, and one wake-up for a record's body | 0.13 | 0.04 | 0.8 | Kept for records |
| ... or the sender yields between prefill records | 0.15 | 0.05 | 1.5 | |

A stage that set a flag went on into its next step's arithmetic, while the stage that it had woken waited on the same core
for the kernel's next tick. A GPU's stage would have slept. On 32 cores the spin raised a step's oversleep at p90 from 0.1 to 0.32 ms,
so a waiter no longer spins on its writer's core. That gave 0.20 to 0.28.

All of these together, on an idle machine of 32 cores, in three alternating pairs:

| | Before | After |
|---|---|---|
| A stage wakes, mean ms | 0.19 to 0.28 | 0.13 to 0.15 |
| A link beyond the wire's time, for 117 rows | 1.57 to 1.83 | 1.44 to 1.63 |
| The gap between two queued steps | 0.16 to 0.17 | 0.12 to 0.13 |
| A trip | 175.5, 176.8, 178.8 | 173.8, 174.5, 174.9 |
| Agents' cores, at about 3,950 tokens/s | 2.37 to 2.51 | 2.21 to 2.54 |
| `saturate`, tokens/s | 8,540, 8,810, 9,350 | 9,650, 9,850, 9,950 |

A link loses three times as much on 32 cores as on 8. We suspect rows that cross between the processor's caches, and
idle virtual cores that wake slowly, and proved neither.

## What lost

| Design | Result |
|---|---|
| Two threads share a link's records (`experiments/hops_two_sending_threads.patch`) | `saturate` on 32 cores: 10,370, 10,440 and 11,130, against 7,170, 9,690 (5% stolen) and 11,230, for 2 to 3 cores more. On 8 cores: 4,490 (8% stolen), 4,670 and 5,710, against 4,770, 5,630 and 6,390. One link on 3 cores: 48,600 rows/s against 56,700. A crossing lost 1.2 to 1.6 ms, against 1.3 to 1.7 |
| A window of 2.5 ms in place of 1 | 4,960, 8,420 (9% stolen) and 11,450. With two threads it was worse in all three runs |
| The agent is not woken when announced rows are whole (`experiments/hops_lazy_arrivals.patch`) | Two agents' loops took 13.8 and 17.0% of a core, against 15.3 and 18.2 |
| Long time slices while a stage computes | Worse in nearly every figure |
| Prefetching a record before the cipher | 5.4 to 5.9 µs a row to encrypt, against 5.0 to 5.2 |

## Against 10161ba

This includes the native step. Three alternating pairs, with windows of 8 to 10 s. The rows on 8 cores ran side by side.

| | 10161ba | Now |
|---|---|---|
| `saturate` on 32 cores, tokens/s | 8,450, 8,760, 9,220 | 10,020, 10,880, and 4,770 with 20% stolen |
| Its CPU, µs a row | 334 to 358 | 238, 265, and 337 |
| `saturate` on 8 cores | 3,460, 3,660, 4,080 | 4,830, 5,800, 6,300 |
| Cores for 750 closed loops, at about 3,850 tokens/s; the agents' | 4.95 to 5.45; 2.67 to 2.98 | 3.96, 4.12, and 4.54 with 6% stolen; 2.53 to 2.89 |
| One stream, ms a token | 102.5 to 104.4 | 101.0 to 102.6 |

At 2.5 Gbit/s, one traced run of the first 120 s of a reload was 99.5% good at 3,551 tokens/s, and took 357 µs a row,
250 of them the agents'. That window now includes the staging of weights, so it is easier than it was.

**Why `saturate` stops short of the wire's 14,600.** Senders are 80% busy and receivers about 70%, at some 15 µs a row
each, where the wire takes 13.8. With only 800 sessions, the queues at ten such threads set the pace. On one link,
a sender spends 62% of its time in the kernel, 28% in the cipher and 9% in Python.

**On other links, and on too few cores.** Closed loops on six shared cores, with one pair of runs for each figure.

| | 10161ba | Now |
|---|---|---|
| 200 loops at 1 Gbit/s: tokens/s; median gap, ms | 1,305; 128 | 1,359; 124 |
| 350 loops, with 1 ms added to each link (the old run's cores were busier) | 1,942; 166 | 2,108; 157 |
| `saturate`, with a load average near 90 on 32 cores | 3,192 | 4,585 |
| `saturate`, two calmer pairs | 4,821, 4,632 | 5,785, 5,946 |
| Their first tokens, s: p50; p99 | 2.4, 1.9; 4.4, 5.1 | 1.3, 2.5; 9.5, 4.6 |
| Cores for 24 idle stages | 0.13 | 0.13 |

## A quicker interpreter does not rescue the agent's loop

Under chat, `perf` put half of the agents' time in Python, and a fifth of the senders'. At 60 steps a second for each stage, a
middle host's loop took 10% of a core, its receiver 8.5% and its sender 12%. The loop got a core about 600 times a second, for
165 µs each. Three ways to shorten that were run in turn, under 600 closed loops on six busy cores. None was kept.

| | Agents' and senders' cores | Over the stages' cores in that run |
|---|---|---|
| As it is | 1.76, 1.72, 1.91 | 2.41, 2.39, 2.62 |
| Nine of the agent's cores compiled by mypyc | 1.61, 1.77, 1.91 | 2.40, 2.46, 2.55 |
| A flag's wake-up lets go of the interpreter (`experiments/hops_wake_without_interpreter.patch`) | 1.81, 1.73, 2.04 | 2.48, 2.47, 2.65 |
| Debian's optimised Python in every process, in place of a plain build | 1.64, 1.60, 1.94 | |

The load on the machine changed these figures as much as any design did, so a gain of 5% could hide in them. The compiled modules
were `host/agent/{slot,pipeline,link,buffer,policy,queue,supervisor,core,arrivals}.py`, with six `0`s written as `0.0`.
We now suspect the number of wake-ups on cold caches, and not the bytecode. That is unproved.

## Not tried

- **Sending rows during the last layer.** A real model could overlap about its last matrix product, which is 0.4 ms
  a link. Rows would also leave before the lease's last check.
- **Fewer wake-ups of the agent's loop.** It still has seven for each decode batch. Its profile is flat.
- **The way back and the head,** which hold a token for 4.5 ms.
- **Giving each shaped host cores of its own,** as real hosts have.

## Wrong guesses

- That a hop's time was Python's. Native flags moved the median wake-up only from 0.17 to 0.155 ms.
- That the sender alone limited a link. With two threads the receiver did.
- That a mirror's low priority stalls the rest of its host. `experiments/nice_stalls.py` shows no such thing. Twelve runs
  of the mirror's takeover test, on three cores beside twelve busy loops, did not bring back the stall of a link for rows that
  had been seen under starvation, so its cause is still unknown. Eight passed, one waited in vain for the starved mirror's
  copies, one failed and lost its report, and two were stopped for time. No log of those showed a stuck link.
