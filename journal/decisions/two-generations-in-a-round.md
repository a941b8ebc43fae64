# Two generations in one round, and the speed targets that are still missed

The problem: at 3,800 tokens/s with `device_gb = 73`, real reloads were 74 to 95% good, and simulated ones 99%. The host tier's
simulated gain never appeared. `bench/reload_trace.py` now shows a real run and a simulated one in the same terms.

## Where the misses came from

**The tier worked.** In a traced reload at 3,720 tokens/s it brought back up to 3,300 rows a second. No prompt waited for room, no
answer was preempted, and warming ended with the switch. Devices were 9 to 17% idle. But prefill took up to 1.6 s to go round, where one
generation's took 0.9. A first token has 2 s, so a small queue then made it late. There were three causes.

1. **The head stalled.** While generations share memory, each tick made the cache's forecast afresh, and walked every session several
   times. That held up all steps for about 11 ms, four times a second. In simulation the head took no time at all.
2. **A stall split the round, and it stayed split.** Stages forecast each generation by itself, and filled the gap between the two with prefill,
   which kept it open. Gaps of 30 ms lasted for seconds. The time for prefill came in two short pieces, with idle time before each.
3. **A small microbatch led the round.** The old generation stayed in front until it had half a microbatch. With 80 streams ahead of microbatches
   of 150, it gains 38 ms on one trip. Every reload passes through that state for about 20 s, some 120 s after the command.

Now generations in a round share one forecast, a later generation's microbatches are even so that they can catch up, and a generation
leads only while it fills a microbatch. The cache's forecast lasts a second for every 500 sessions. The model ring has a head that takes
time (`tick_ms`, `token_us`), and its test of cause 2 shows the split. The `measured` case of `bench/simulated_reload.py` uses them; it has not been checked against a real run of chat.

## Real runs

Shaped hosts at 10 Gbit/s, 8 cores each, with `--tail 5`. No answer was wrong. Runs with one seed went side by side on an otherwise idle
machine, but those of seed 8171 were traced, and ran in turn on a busy one. Misses are first tokens, mean gaps and refusals.

| GB | Seed | Code | Offered | Good, % | Worst 10 s | Misses | By prompt size | Reload, s | CPU, µs a row | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|
| 73 | 8161 | `c23142a` | 3,772 | 85.7 | 28 | 482, 43, 173 | 85, 86, 85, 73 | 195 | 356 | 0.3 |
| | | Before | 3,762 | 88.9 | 72 | 460, 45, 0 | 90, 90, 87, 81 | 181 | 396 | 0.3 |
| | | After | 3,762 | **98.1** | 89 | 77, 5, 0 | 99, 98, 97, 96 | 170 | 386 | 0.4 |
| 73 | 8172 | Before | 4,045 | 84.6 | 32 | 384, 85, 274 | 86, 85, 83, 76 | 179 | 373 | 0.0 |
| | | After | 4,012 | **97.6** | 82 | 87, 27, 0 | 98, 98, 97, 98 | 174 | 366 | 0.0 |
| 73 | 8152 | After | 3,994 | **95.0** | 82 | 207, 29, 0 | 97, 95, 94, 91 | 176 | 385 | 0.4 |
| 73 | 8171 | Before | 3,722 | 95.9 | 79 | 155, 18, 0 | 96, 97, 95, 90 | 173 | 336 | 1.0 |
| | | Causes 1 and 2, and a lean window | 3,733 | 98.7 | 87 | 49, 6, 0 | 99, 98, 99, 98 | 166 | 316 | 0.9 |
| Two | 83360785 | Before | 4,060 | 89.4 | 51 | 666, 127, 0 | 91, 90, 88, 85 | 291 | 372 | 0.0 |
| | | After | 4,070 | 94.2 | 72 | 307, 133, 0 | 94, 94, 94, 93 | 292 | 361 | 0.0 |
| Two | 8171 | After | 4,490 | 95.0 | 67 | 332, 99, 0 | 96, 95, 95, 89 | 311 | 277 | 0.8 |

## Each change alone, and the designs that lost

These are simulated, with `experiments/reload_quick_ring.py` and the switches of `experiments/reload_switches.patch`. A steady case has
two generations with about 690 streams. Each line has its own baseline and 2 to 8 seeds, so half a point means little.

| Change | Case | Good, % | Kept |
|---|---|---|---|
| The head stalls for 4 ms, not 16 | Steady | 89.3 to 94.9 | Yes |
| One forecast for a round | Steady, stalls of 16 ms; of 4 | 89.3 to 93.7; 94.9 to 95.2 | Yes |
| Even microbatches behind the first generation | Steady, stalls of 16 ms (with a taper); of 8 | 94.1 to 95.5; 96.0 to 96.3 | Yes |
| Only a full microbatch leads | A reload at 4,030 | 95.7 to 98.7; the worst 10 s, 43 to 90 | Yes |
| A fifth less prefill in the ring | Steady | 95.4 to 96.5, but 5% fewer rows in an overload | No |
| That lean window only while the queue is short (`reload_lean_window.patch`) | A reload at 4,030 | 98.7 to 99.0, and two tests of overload failed | No |
| A window that shrinks as prefill is delayed | Steady | 95.4 to 95.4 | No |
| Short, late prompts ride in empty decode seats (`reload_short_prompts_ride.patch`) | Steady | 96.3 to 96.2 | No |
| Three prefill steps a round | Steady and noisy, at 8,500 rows/s; at 9,500 with a lean window | 82.9 to 95.4; 94.1 to 83.4 | No |
| Longer rounds, which keep 87% of the room for prefill | A reload at 4,120 | 96.6 to 96.6 | No |

Our first guesses were memory and the tier's copies, and both were wrong. The lean window looked like the cure, worth 7 to 10 points in a noisy model,
until the causes were fixed.

## The targets that are still missed

**4,600 tokens/s with room for two, and 4,800 in the first 120 s.** The roofline is 5,520 with even arrivals, and 5,010 with room for bursts. In the last run
above, at 900 streams, devices spent 28% of their time on decode's fixed costs, 19% on its rows, 8% on prefill's fixed costs and 40% on its rows. They were idle for 4%. The planner had room for 10,300 prompt
rows a second, and 9,300 to 10,000 came, so bursts did not clear. Its reload also took 311 s, where 300 are allowed. The old generation's last streams cost a step of 8 ms in each round, and hops and the head 9 ms of each trip.
The last six designs above were tried, and six more in [one rule for admission](one-admission-rule.md). That entry also has the designs for 5,400 offered, which was not run again here.

**No 10 s under 95% at 4,000.** The worst were 72 to 82%. Prompt rows vary by a quarter between spells of 10 s, and a prompt that takes 1.4 s to go round can queue for only 0.6.
The roofline for that trip is about 1.3 s with two steps a round, and 0.9 with three. Three steps, and rides in decode seats, are the designs that were tried.
One pair had its worst 10 s at 257 s, when the old generation is nearly empty. It was not traced.

**220 µs of CPU a row.** The floor is 105 to 160. `perf` on a reload, before these changes, put 40% of the busy time in the interpreter, 26% in the kernel, 8% in the stand-in's
arithmetic and 7% in the cipher. Learning costs was 15% of a middle agent's Python. It now rests while its forecasts are exact, and fell from 4.5% to 1.2% of the head's.
With the shorter ticks and rarer garbage collections, that saved 7 to 11 µs of the 40 that had been added since `c23142a`. The rest was not separated; the tier's moves are a seventh of a stage's Python.
The profile is flat, so 220 needs the agent's whole loop in C. [A native step](native-step.md), [a native pump, mypyc and fewer wake-ups](quick-hops.md) were tried.

**13,000 tokens/s in `saturate`.** The wire allows 14,600. [Quick hops](quick-hops.md) has the cause, which is the links' threads, and the designs. On 8 cores, beside other
runs that were ending, `c23142a` gave 5,362 and 5,584, Before 6,509 and 6,513, and After 5,049 and 6,516. So the loss of 8% since `c23142a` did not show again, and neighbours matter more.

## Agents

Sixty agents through a reload are limited by memory. Their running answers fill the 811,000 shared rows, prompts wait for room for 40 to 100% of the time,
and devices are a third idle. On 4 cores, seed 8150 was 95.2% good with 1 refused and a reload of 256 s (causes 1 and 2, and the lean window). Seed 8160 was 97.2% good
with none refused, in 293 s. They had been 88.0 and 91.8% on another machine, so these are no fair pairs.

Two more designs gained nothing clear (`experiments/reload_agents.patch`). Quicker rounds while memory is short gave 97.6% beside that 97.2%. Admission that counts the room
which the other generation is about to free gave 99.4% against 99.2% in simulation.

## What the tests then found

The runs above were taken before these two corrections.

- **Resting was taken out again.** With it, one of a light tenant's first tokens beside a flood of choices took 2.09 s, against 1.75 s
  without. It had saved a few µs a row. The patch is `experiments/reload_learning_rests.patch`.
- **Only queues on the same hosts share a forecast.** In a live move, the two placements shared one although they pass through different
  hosts, and 53 of 935 first tokens were late in simulation.
