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
| Trial | 84 rings | Under 20 | 28.5, **41.9, 47.5** | 32, 42, 46 | Not slower machines: the last three had under 1% stolen. All 84 wait for the last |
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
