# A tier of the cache in host memory

## The problem

100 agents have over 3 million live tokens, and a device caches 1.5 million. They were 41% good. In a reload, running answers fill most of
what two generations share, so half of chat's later turns were read again ([device memory](device-memory.md)). A block comes back from
host memory in 21 µs, where computing it takes 640.

## The design

Only the chosen side of each row was built, but for the last row.

| Choice | Instead of | Why |
|---|---|---|
| A copy has a place of its own, and comes back into any free block | More block numbers than a device has room for | Surveys, quotas, hand-overs and mirrors stay as they were. The price is `Slice.relink`, since the Llama back end keeps each block's parent in its bytes. A plug-in without it gets no tier |
| Blocks spill as soon as they are computed, and stay on the device too | Spilling on eviction | No eviction, preemption or loan waits for a copy, so a reload's borrowing needed no new code. At a ring's top speed, spills take 3% of a device's time for copies |
| A stage checks each fetched block against the digest that the head wants | Keeping the head's index right by the order of messages | The index may then be wrong after any fault, and that costs only time |
| A survey asks only whether some stage's tier is empty | A mark for each place | Marks would be 3 MB on every hop of every recovery. A stage keeps or loses its tier whole |
| Transfers go round the ring as messages, in the open epoch | A third lane of batches | They carry no rows, and need no buffers and no turn on the device. A later one that returns shows that one was lost, so there is no timeout |
| The index is a radix tree of runs | An entry for each block | 375,000 Python objects would stall the head in each garbage collection |
| A fetch starts when its prompt gets blocks | Starting on arrival (`experiments/fetch_on_arrival.patch`) | That gave 95.5% good against 94.8% in a simulated reload, and 99.9 against 99.7 with 130 agents. It lets a prompt take room out of turn, for little |

The stand-in copies beside its steps, as a GPU's copy engine does. Its agent waits out the charge first, for both directions and all generations
of a device in one line, and the stage then copies. So a block that is overwritten during the charge is not spilled. A model on the CPU copies 32 MB at a time between its steps.

## Measurements

100 agents on the long profile, on real processes with 4 cores and loopback links, once: all 296 scored requests were good, with 3.29 million live tokens.
All 698 answers were right. The longest gap was 285 ms, the slowest first token took 2.0 s, and the fullest host counted 196 GB. In simulation, 130 agents were 99.7% good.

Chat through a whole reload, simulated (`python -m bench.simulated_reload chat+borrow:4200 --seeds 2`), with the least recently used evicted in both:

| | Offered | Good | Worst 10 s | Refused | Reload |
|---|---|---|---|---|---|
| No tier | 3,837 | 97.0% | 87% | 0 | 196 s |
| | 4,164 | 87.7% | 35% | 357 | 220 s |
| With the tier | 3,897 | 99.6% | 94% | 0 | 171 s |
| | 4,179 | 98.2% | 91% | 0 | 179 s |
| | 4,386 | 94.5% | 76% | 1 | 187 s |

**A reload at a quarter of that scale gained nothing.** On real processes with 2 cores (`--rate 1050 --row-us 20`, `device_gb = 53.05`, `cache_rows = 375000`, one seed),
it was 64% good before the tier, 59% with it, and 62% with later work on scheduling too. The share of lost caches did fall, from 17.5% to 4%. In simulation that case gave 93, 92 and 94%.
Refusals began at 220 streams, which is about what the shared room holds, so running answers were probably the limit, and no tier helps those. That was not proved.
Two such clusters on 3 cores were 18% good with the tier and 14% without.

`saturate` on 4 cores, in turn: 110.0, 112.0 and 114.6 µs of CPU a row with the tier and [the new eviction](eviction.md), and 116.7, 109.8 and 111.1 without.
A new head rebuilds a full tier's index from the first stage's labels in 58 ms for agents' runs, and 163 ms for chat's.

## What went wrong

- Making room for a spill could evict the very prefix that it extended. A random test of the index found it.
- The agent's queue of transfers referred back to its pipeline, so a retired head waited for a collection.
- `np.isin` imports a module on first use, which read the disk in the agent's event loop.
- As one more kind of fault, an ambush met only 5 fetches in 700 simulated runs. Each fetch now has a chance of one.
