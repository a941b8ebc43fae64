# The cell at its limits

## The questions

One machine runs at most a few rings at full speed, and [the last run of 84](where-the-time-goes-cell.md) is from before 0.13.0. So rented machines are to answer these:

1. Where does the time go at 84 rings today, when steady and through a reload?
2. What breaks first with 1,200 tenants, flex work, a second reload straight after the first, a tenth of the cell lost, and more load than it can serve?
3. Is every answer and bill still right?
4. What do the changes that follow from those answers gain at full size?

## Method

The cell had 84 rings, 1,008 stages, 96 gateways and three loaders on etcd, with `device_gb = 73` and no standbys. It took 160 virtual machines with 790 cores.
Each ring had one machine of 6 cores, so no row crossed machines. Two gateways shared 3 cores. **The last run gave a ring 8 cores and two gateways 4,** and had
three tenants and no flex work, so its figures do not compare exactly. Traffic between machines went through tunnels that use the machines' own cores, and
processors may differ by a factor of 2. Every host fetched its layers, at 3 MB a layer. [bench/fleet](../../bench/fleet/README.md) has the scripts.

Chat offered 265,000 tokens/s from 1,200 tenants, of which the k-th sent in proportion to 1/k. Beside it, 1,728 closed loops sent flex work.
Each scene ran once, and the scenes followed each other. [The verdicts](the-cell-at-its-limits.jsonl) have every 10 s.
The clients hung up at the end of each run, so the bills of those last answers are only bounded.

## Before: `b917c7db`

This has the round's first bug fixes and none of its speed work. The run took 290 core-hours. The median ring's machine had 1 to 2% of its CPU time stolen, and 11 to 15 machines had over 5%.
**None of 1,269,247 answers and 1,353,355 bills was wrong. One stream was lost.** Although far less was stolen, every share of good requests was lower than in the last run.

| | Measured | Limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| First load, idle | 20.2 s | 12 s | 1.7 | One copy of 288 MB at 200 MB/s; `load_s` of 10; four trips for a trial |
| Reload, until the switch | 49 s | 12 s | 4.1 | The same |
| Whole reload | 346 s | 89 s | 3.9 | That, and one answer of 800 tokens at 96.5 ms |
| Good tokens/s, steady | 205,000 | 464,000 | 2.3 | 84 rings at 5,520, the most that the limit on gaps allows |
| Good tokens/s, through the reload | 117,000 | 401,000 | 3.4 | 84 rings at 4,770 |
| Typical first token | 1.31 s | 0.27 s | 4.9 | Its 357 new rows in one step on an idle ring |
| Typical gap | 189 ms | 96.5 ms | 2.0 | One row through 96 layers |

### Phases

Each cell gives when half, 90% and the last had finished, in seconds from the command. Staging is known to 2 s and trials to 5 s.

| Phase | Of | First load | Reload | The reload straight after it | Why the last were last |
|---|---|---|---|---|---|
| Fetch | 504 hosts | 6.2, 7.0, 7.2 | 10.7, 12.9, 13.8 | 10.2, 13.7, 14.3 | They waited for others, at the end of a chain of 84 |
| Stage | 84 rings | None | 20.1, 22.6, 23.4 | 19.5, 23.5, 24.0 | They had fetched last |
| Start | 504 hosts | 17.8, 18.0, 18.1 | 26.0, 26.3, 26.5 | 26.6, 26.7, 27.0 | Slower machines, by half a second |
| Trial | 84 rings | Under 20 | 28.5, **41.9, 47.5** | 32, 42, 46, of the 40 that were sampled | Not slower machines: the last three had under 1% stolen. All 84 wait for the last |
| Switch | 84 rings | 21.1, 21.2, 21.4 | 51.4, 52.4, 59.1 | 49.6, 50.4, 52.8 | |
| Drain | 84 rings | None | **283, 316, 345** | 296, 387, 399 | More work: later turns stay for 270 s, and then have their whole answer. The second also met the fault and the overload |

### What the machines did

These are cores of the median ring's machine, of 6, up to each phase's 90%.

| | Computing | Threads waiting for a core | Waiting for disk | Stolen | Sent, MB/s | What the phase waited for |
|---|---|---|---|---|---|---|
| First load: fetch | 1.7 | 1.0 | 0.01 | 1.6% | 36 | The host ahead in the chain |
| Steady | 3.0 | 0.6 | 0 | 1.2% | 0.8 | The head |
| Reload: fetch | 3.6 | 3.1, half of it the fetch | 0 | 1.1% | 21 | A core |
| Reload: stage | 3.0 | 0.7 | 0 | 0.8% | 0.8 | `load_s` |
| Reload: trial | 3.0 | 0.7 | 0 | 1.0% | 1.0 | The slowest ring |
| Reload: drain | 3.1 | 1.0 | 0 | 1.8% | 1.0 | Answers |

| By time stolen | Rings | Tokens/s a ring, steady | Devices compute | Good, of those admitted | The same in the reload |
|---|---|---|---|---|---|
| Under 2% | 54 | **3,295** | **79%** | 84.5% | 58% |
| 2 to 5% | 19 | 3,002 | 76% | 80.6% | 49% |
| 5 to 15% | 6 | 2,497 | 74% | 71.7% | 49% |
| 15 to 30% | 5 | 1,435 | 65% | 67.3% | 36% |

In the last run, the rings of the first row gave 4,551 tokens/s, with their devices 90% busy. Now they idled for a fifth of the time while a dozen prompts waited.
The head's one Python thread took 0.57 of a core, and 0.63 in the reload. A profile there gave a third of that to one scan of all streams, which ran after every event.
That scan was our own, from this round's fix for cut streams. A head in a cell has far more events than one with a single gateway.

A gateway took 0.47 of a core, and 0.40 more in the kernel and the tunnel. The leading loader took 0.31, and **its ledger 0.85,** where the last run had 0.56.

### Requests

| Milliseconds | Steady: typical | Slowest 1% | Reload: typical | Slowest 1% |
|---|---|---|---|---|
| First token | 1,314 | 12,883 | 1,897 | 24,296 |
| Of which in the head's queue | 129 | 11,552 | 535 | 19,653 |
| Of which going round the ring | 1,165 | 1,300 | 1,332 | 4,591 |
| Mean gap | 189 | 266 | 191 | 391 |

### The scenes

| Scene | Result | Target |
|---|---|---|
| Steady | 79.8% good. The largest tenant had 6%, the next three 74%, and all others 94% | 95% |
| One host lost, three times | 84, 84 and 57% of its streams within 2 s. The third was a head | 95% |
| A whole reload | 46.0% good, and 19% in the worst 10 s. 32% had a late first token, and 15% were refused | 90%; 200 s |
| 9 rings, 2 gateways and the leader cut off for 70 s, 50 s after the second switch | 10% good in the next 50 s, and never over 18% afterwards. Of 4,695 streams, half paused for 7.6 s and a tenth for over 61 s | |
| Overload: 420,000, with five retries | 219,000 tokens/s delivered, and **1.2% good.** 95% of the admitted had a late first token | |
| A minute at 210,000 after it | 5.5% good, and 15% at its end | |

### What broke

1. **With many tenants, the head's door does not shed load.** It admitted prompts that would be late, so an overload left nothing good, and retries kept it going.
2. **The scan of all streams,** above.
3. **Trials waited for up to 21 s** on sound rings.
4. **A begun stream was lost.** It was of the draining generation, and its gateway was cut off. After one resume it ended in `overloaded`.
5. **A tenth of the lost rings' streams waited until the partition had healed.**
6. **4,631 requests got a 200 and then `overloaded`.**
7. Seven flex requests had no token after 900 s, when the client gave up. The rings were full throughout, so that breaks no promise.

## After: `ed7b779c`

This has all the speed work, so no gain here belongs to one change. The cell, the load and the scenes' times were as before, with new machines and a new seed. The run took 218 core-hours.
When steady and in the reload, the median ring's machine had 1.2 to 1.5% stolen, the worst 32 to 45%, and 11 to 13 machines had over 5%. Other scenes reached 51%, and 16 machines. **The targets were set on machines with 9 to 12% stolen, so these had it easier.**
On the other hand, tenants share no cache, so 1,200 of them need a fifth more prefill than three (simulated), which lowers the limits below by about a tenth.
**None of 1,014,537 answers and 1,015,777 bills was wrong, and no stream was lost.**

| | Before | After | Target | Limit | Ratio |
|---|---|---|---|---|---|
| Steady: good | 79.8% | **99.0%** | 95% | | |
| A whole reload: good; in the worst 10 s | 46.0%; 19% | **90.3%**; 62% | 90% | | |
| ... its length | 346 s | **263 s** | 200 s: missed | 89 s | 3.0 |
| ... until the switch | 49 s | 61 s | | 12 s | 5.1 |
| ... good tokens/s | 117,000 | 237,000 | | 401,000 | 1.7 |
| A lost host's streams within 2 s; the third is a head | 84, 84, 57% | **98.3, 98.3, 98.0%** | 95% | | |
| Overload at 420,000 with five retries: good tokens/s | 9,800 | 316,000 | | 464,000 | 1.5 |
| ... later turns' tries that were good | 3% | 85% | | | |
| ... back over 90% once the load has fallen | Not in 60 s | 10 s | | | |
| Steady: typical first token; slowest 1% | 1.31 s; 12.9 s | 0.62 s; 1.8 s | | 0.25 s | 2.5 |
| Steady: typical gap; slowest 1% | 189; 266 ms | 190; 207 ms | | 96.5 ms | 2.0 |
| The reload: typical first token; slowest 1% | 1.90 s; 24.3 s | 1.33 s; 9.4 s | | | |
| The head's thread, steady; in the reload, cores | 0.57; 0.63 | 0.34; 0.43 | | | |

The targets are this round's, which are lower than the last run's 97% through a reload, and than the 99% by which `verdicts` still fails both scenes.
**The reload meets its 90% only just.** A reload is scored until 30 s after its end, and its 263 s alone were about 89.3% good.

The two overloads began differently: the first ran into a cell that had not recovered from losing a tenth, and the second into a sound one. The second's first 20 s were
also helped by the streams' ramp. Its last 30 s had 33 to 37% of all tries good. **The loss of a tenth was not repeated,** so the fixes for the lost stream and for the replays that waited are shown only by tests and simulation.

| By time stolen | Rings | Tokens/s a ring, steady | Devices compute | Good: before, after | Rings in the reload | Good there: before, after |
|---|---|---|---|---|---|---|
| Under 2% | 49 | 3,336 | 92% | 84.5, 99.5% | 50 | 58, 92% |
| 2 to 5% | 23 | 3,109 | 90% | 80.6, 99.5% | 23 | 49, 91% |
| 5 to 15% | 8 | 2,783 | 88% | 71.7, 98.5% | 4 | 49, 87% |
| 15 to 30% | 3 | 1,779 | 74% | 67.3, 84.0% | 5 | 36, 76% |
| More | 1 | 639 | 51% | None, 48% | 2 | None, 45% |

These shares are of the admitted requests. Flex work fills part of the devices' time. In the overload, the sound rings gave 4,620 tokens/s.

| Phase | Half, 90% and the last, s | Computing; waiting for a core, of 6 | Why the last were last |
|---|---|---|---|
| Fetch | **32.9, 33.3, 33.7** | 3.4; 2.0 | They waited for one host, which had 64% stolen. Those ahead of it in the chain had finished by 12 s |
| Stage | 42.0, 42.8, 43.4 | 3.1; 0.9 | They had fetched last |
| Start | 46.5, 46.8, 48.1 | 3.2; 1.1 | |
| Trial | Under 52 on 79 rings; 57 | 3.1; 1.2 | Five sound rings, for a cause that we did not trace. The switch came 12.5 s after the last start, where it was 22.5 |
| Switch | 62.2, 63.0, 64.7 | 3.4; 1.4 | |
| Drain | 216, 228, **261** | 3.3; 1.4 | More work: each of the last three had just emptied when it took one more turn, at about 217 s. That was mended after the run, unless the gateway never saw that ring at work in its drain, and was not timed. The fourth ended at 241 s |

Nothing waited for a disk, and a ring's machine sent 1 MB/s outside the fetch.

## What stands in the way

1. **The reload's length.** An answer of 800 tokens at the target's 193 ms takes 155 s, and half the rings drained just that long after the switch. So 200 s needs the switch by 45 s and no tail.
   This run had 61 s and a tail of 46 s. The starved host and the three late turns cost about 20 s each.
2. **The minute after the switch** had 64 to 91% good, mostly from late first tokens. The new generation starts with no cache, on devices that are already 90% busy.
3. **The ledger is the first shared part to fill.** It took 0.97 of a core at 1,500 requests a second, and a usage report took 7 s. Three quarters of its samples were in booking, with no function above a fifth.
   It books in larger transactions as it falls behind, and every bill was right. A benchmark of booking alone showed no change since 0.14.0 (14.4 and 14.3 s), and 15% more with 1,200 tenants.
4. **Starved gateways raise false alarms.** Gateways left a ring early 1,832 times, of which about 290 were the three real losses. Three gateway machines, with 14 to 33% stolen, had 47% of all. Clients also resumed 543 streams in the steady minute, with no fault.
   Up to 14 of the 96 gateways said that they were full.
5. `status` showed `streams_cut` once in the reload, although no client lost a stream. We did not trace it.

## Wrong guesses

- We blamed the ledger's cost on this round's page checksums. They take 5% of booking.
- We expected the messages between 96 gateways and 84 heads to be the head's largest cost. It was one scan, and tokens are already joined.
- We started the first run without reading that the scan had just been found and mended on one machine.
- A benchmark that was to tell the tenants', flex work's and the gateways' shares apart on one ring was set up wrongly: its warm-up was too short to reach capacity, and its flex case did not start.
  It showed only that 64 gateways added 170 to 360 ms to the first token before the scan was removed, and 26 to 66 ms after.
