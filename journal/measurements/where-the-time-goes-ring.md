# Where the time goes: one ring through a reload

Chat runs on 12 stages and six shaped hosts at 10 Gbit/s, with `device_gb = 73`, on real processes. Three clusters ran side by side, on 10 of an idle
machine's 32 AMD EPYC cores each. Each column is one run with a fresh seed, and every answer was checked. [The script](../experiments/ring_time/run) logs each layer that a stage
runs, each stall, and each step that the head sends.

```sh
taskset -c 0-9 journal/experiments/ring_time/run /tmp/stalled '10:3850:reload:73 --stalled 0.09 --tail 20'
```

## Before: 0.12.0

0.6% of the CPU time was stolen. None of 22,083 answers was wrong.

| | Stalled for 9% | Quiet | Quiet, past the knee | Limit |
|---|---|---|---|---|
| Offered, tokens/s | 3,943 | 3,800 | 4,237 | |
| **Good, %; in the worst 10 s** | **60.4**; 8 | **95.0**; 67 | 84.4; 53 | |
| Good tokens/s | 2,386 | 3,610 | 3,605 | 3,590 stalled; 4,770 quiet |
| Refused; late first tokens; long mean gaps | 1,733; 526; 212 | 0; 191; 34 | 362; 467; 48 | |
| **The reload, s** | **246** | **175** | 195 | 89 |
| Weights staged: half, 90% and all stages, s | 10.8, 10.8, 10.8 | 10.7, 10.7, 10.7 | 10.8, 10.8, 10.8 | |
| New stages ready | 12.3, 12.3, 12.3 | 12.2, 12.2, 12.2 | 12.4, 12.5, 12.5 | |
| The first request goes to the new generation | 21.9 | 22.5 | 22.1 | |
| Half, 90% and all of the old generation's remaining requests have ended | 63, 140, 245 | 59, 129, 174 | 59, 125, 194 | |
| A typical request: queue, prefill, decode, s | 0.25, 1.34, 24.0 | 0.16, 1.23, 24.0 | 0.30, 1.31, 23.7 | 0, 0.2, 12.5 |
| The slowest 1% by first token | 18.9, 2.3, 30.1 | 36.1, 2.0, 24.0 | 34.4, 3.9, 33.7 | |
| **A stage's time, %:** decode | 42.4 | 41.2 | 44.1 | |
| ... of which rows, at 40 µs each; the rest is each step's fixed cost | 11.3 | 14.6 | 15.6 | |
| ... prefill | 35.9 | 47.3 | 45.9 | |
| ... of which replayed, preempted and warming rows | 0.0 | 0.2 | 0.0 | |
| ... idle | 12.1 | 11.6 | 10.0 | |
| ... stalled | 9.5 | 0 | 0 | |
| **A link's time, %:** decode, prefill, idle | 3.9, 9.3, 87 | 5.0, 12.0, 83 | 5.4, 12.6, 82 | |
| Microbatches a second, and their rows | 40.0, 71 | 32.5, 112 | 34.9, 111 | 189 rows |
| Prefill steps a second, and their rows | 10.5, 641 | 13.9, 626 | 10.3, 888 | |

The twelve stages were within one point of each other in every share. A link's share is its counted rows at 13.8 µs each, which another run's byte counts gave.
Nothing waits for a disk after the staging.

**The limits.** The reload's is 12 s to stage and start, and then the longest answer, 800 tokens at a bare trip of 96.5 ms. A typical request's are the bare trips of its prompt and of its 130 tokens.
A microbatch's is what goes round in 200 ms with free hops, at 0.55 ms a row. Those of goodput come from a model of the ring: with free hops when quiet, and with instant pauses when stalled.

**Why the last were last.** No host lags another. A conversation stays on the generation that has its cache, so the reload ends with later turns that arrived 120 to 200 s into it.
The slowest first tokens are prompts that were already late, and let others pass for up to 35 s.

**What it shows.**

- Stages are busy, so each must be given less to do. Three quarters of decode's time is the fixed cost of microbatches.
- A stall costs twice. It takes 9.5% of a stage's time, and it lengthens trips, so microbatches shrink from 112 rows to 71. That takes another 16% at the same load.
- The stalled head believed that it had room for about 5,000 rows of prefill a second, while it ran 6,700. In another run, each stage's learnt handover crept from 0.2 to 1.9 ms
  in three minutes, since only stalled steps showed one.
- In that other run, the door shut 40 s after the queue began to grow, when it was 7 s long.

## After: `36f38363`

It has [the changes to the head](../decisions/stalls-and-learnt-costs.md) and the native link, so no gain belongs to one of them alone. Each run had `c4cf386d` beside it on the same seed, in
brackets, in place of alternating runs. Four clusters shared the idle machine: this commit had 7 cores and the trace, and `c4cf386d` had 8. The options were `--warm 100 --tail 15`. None of 49,843 answers was wrong.

| | Stalled | Stalled | Stalled | Quiet, past the knee |
|---|---|---|---|---|
| Seed | 521968526 | 836306407 | 658915278 | 360230368 |
| Stolen, % | 0.0 (0.0) | 0.0 (0.0) | 0.9 (1.3) | 1.0 (0.9) |
| Offered, tokens/s | 3,893 (3,846) | 3,881 (3,804) | 3,801 (3,897) | 4,390 (4,377) |
| **Good, %** | **80.3** (45.3) | **72.4** (46.6) | **70.9** (39.6) | **84.3** (74.5) |
| In the worst 10 s | 44 (1) | 4 (7) | 34 (0) | 45 (5) |
| Good tokens/s | 3,145 (1,771) | 2,885 (1,801) | 2,748 (1,579) | 3,717 (3,293) |
| Refused; late first tokens; long mean gaps | 790; 61; 38 | 1,062; 273; 81 | 877; 444; 74 | 532; 212; 38 |
| **The reload, s** | 177 (265) | 207 (234) | 191 (288) | 168 (183) |
| All stages staged; all ready; the first new request, s | 10.8; 12.4; 15.0 | 10.8; 12.3; 14.8 | 10.7; 12.4; 14.9 | 10.6; 12.3; 13.5 |
| Half, 90% and all of the old requests have ended | 53, 126, 176 | 55, 136, 206 | 52, 127, 190 | 50, 121, 167 |
| A typical request: queue, prefill, decode, s | 0.24, 1.35, 24.1 | 0.26, 1.35, 24.3 | 0.34, 1.32, 24.2 | 0.30, 1.24, 23.6 |
| The slowest 1% by first token | 1.5, 1.9, 31.4 | 12.3, 1.3, 28.6 | 24.8, 1.5, 40.4 | 25.2, 2.4, 27.1 |
| p99 first token, s | 2.8 | 12.8 | 24.6 | 17.6 |
| **A stage's time, %:** decode, prefill, idle, stalled | 40, 40, 10, 9 | 42, 39, 10, 9 | 41, 39, 11, 9 | 43, 46, 11, 0 |
| ... repeated rows, all from later turns that lost their cache | 0.6 | 0.7 | 0.7 | 0.8 |
| A link's time sending, by its bytes, % | 15 | 15 | 14 | 18 |
| Microbatches a second, and their rows | 36.4, 84 | 38.3, 78 | 37.5, 82 | 33.9, 111 |
| A microbatch's trip beyond stages and wires, ms | 47 | 50 | 49 | 32 |
| CPU a row, µs | 319 (433) | 319 (425) | 342 (492) | 325 (449) |

**Both targets are missed:** 90% when stalled, and 95% at 4,400. A stalled ring gives about 3,050 tokens/s with a tenth of its time idle, so 3,850 is over its capacity.
Three quarters of decode is still fixed cost. The head now overrates its room for prefill, at 9,000 to 10,000 rows a second, and 53 to 242 prompts that it took as on time were late.

### Other workloads

These are one pair each of `7b9b9c1c` and `c4cf386d`, on 4 or 8 cores of a busy machine with nothing stolen, and with short windows. No answer was wrong.

| Workload | Now | `c4cf386d` |
|---|---|---|
| One idle stream: gap, ms | 100.1 | 100.6 |
| `streams`: tokens/s; good, %; refused | 3,373; 82; 0 | 3,248; 86; 0 |
| Chat at 2,500: median gap, ms; first token, s | 152; 0.56 | 173; 0.89 |
| Chat at 1,800 and 1 Gbit/s: the same | **186**; 0.44 | 156; 1.38 |
| `tenant`: the small one's good share, % | 100 | 100 |
| One stage five times slower, overloaded: tokens/s | 683 | 488 |
| Mooncake at 339 tokens/s: good, %; refused or failed | 87; 0 | 75; 25 |

One stalled reload there, alone on 8 cores, was 85.2% good at 3,817. Three times capacity was not run.

## For 0.15.0: `498089b7`

It has this release's changes to the door, the schedule and [the data path](../decisions/turn-round.md). Each column is one run with a fresh seed, on 8 cores of a busy machine with nothing stolen.
The options were `--warm 100 --tail 15`, and [the tracer of trips](../experiments/hop_trace.py) ran as the nodes' command. None of 13,154 answers was wrong.

| | Quiet | Stalled for 9% | Limit |
|---|---|---|---|
| Seed | 381556584 | 212478212 | |
| Offered, tokens/s; in the first 120 s | 4,214; 3,964 | 3,805; 3,767 | |
| **Good, %; in the worst 10 s** | **99.2**; 94 | **83.3**; 49 | About 93 stalled |
| Good tokens/s | 4,190 | 3,185 | 4,770 quiet; 3,590 stalled |
| Refused; late first tokens; long mean gaps | 0; 21; 17 | 490; 213; 34 | |
| **The reload, s** | **173** | **172** | 89 |
| All stages staged; all ready; the first new request, s | 10.6; 12.3; 13.6 | 10.6; 12.1; 13.4 | |
| Half, 90% and all of the old requests have ended | 51, 129, 172 | 51, 125, 171 | |
| A typical request: queue, prefill, decode, s | 0.09, 1.18, 23.3 | 0.16, 1.33, 23.2 | 0, 0.2, 12.5 |
| The slowest 1% by first token | 1.6, 1.7, 31.3 | 11.6, 5.3, 33.8 | |
| **A stage's time, %:** decode, prefill, idle, stalled | 42, 50, 7, 0 | 40, 42, 8, 9 | |
| ... the fixed costs of decode, and of prefill | 26, 13 | 28, 10 | |
| A link's bytes, % of its speed | 18 | 16 | |
| Microbatches a second, and their rows | 32.6, 121 | 35.2, 95 | 189 rows |
| Prefill steps a second, and their rows | 15.9, 586 | 13.1, 611 | |
| CPU a row, µs | 309 | 312 | |
| **A trip beyond stages and wires, mean ms** | **21.7** | **41.1** | 3.1 quiet |
| ... from the last stage to the head | 1.4 | 2.5 | 0.7 |
| ... at the first stage: the head's Python, and a layer of prefill | 2.4 | 2.5 | 1.1 |
| ... behind a layer of prefill, at the other stages | 2.5 | 4.6 | 0 |
| ... links beyond the wire's time | 1.6 | 6.6 | 0.2 |
| ... stages wake, and late orders | 1.8 | 2.1 | 0.5 |
| ... steps overrun, of which about 0.7 is this script's log | 1.8 | 10.4 | 0.6 |
| ... behind another decode step | 10.2 | 12.5 | 0 |
| The head's estimate, which is of its largest microbatch | 10.5 | 33.1 | |

**Why the last were last.** The reload ends with long answers that began in its first minute or two, and with later turns that stayed on the old generation for up to 157 s.

**The quiet ring** was above 95% at 4,214, and its load rose during the run. No run was taken at 4,300 or above, so this table does not show that target met.
About 160 rows would fit in a microbatch, and the mean one has 121. It is 20 rows smaller than the largest, and waits behind that one.

**The stalled ring misses 88%.** It made 3,330 tokens a second with 8% of its time idle, so 3,800 is over its capacity, and two thirds of the misses are refusals.
Stalls add 17 ms to the hops, mostly where they catch a step's end or a link. No change to the hops removes those, since the host must run at both.
