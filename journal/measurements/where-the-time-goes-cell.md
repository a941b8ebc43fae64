# Where the time goes in a cell

## The questions

Slowed time and light rings hide the cost of processors, tunnels and stolen time. No run of 84 rings has finished on one machine.
So rented machines were to answer these:

1. Do issue 71's targets hold at full speed and full size: steady, through a reload, with a host lost, and with a tenth lost?
2. How long does each phase of a load and a reload take, against its limit, and which machines are last?
3. What breaks first as the load rises past capacity, with clients that retry?
4. Does the self-clocked head leave enough slack on a starved machine, and on a ring whose rows cross machines?

**Every target was missed.** In the main scenes the median ring's machine had 9 to 12% of its CPU time stolen, so the good shares say more about the machines than
about the product. But the runs found four faults that no smaller test had shown, and those are fixed. No checked answer was wrong, and no stream was lost.
One bill in three million differed from its client's record, which we traced to [the benchmark's client](#one-bill-differed).

## Method

The cell had its full size: 84 rings, 1,008 stages, 96 gateways, and three loaders on etcd, with `device_gb = 73` and no standbys. It took 168 virtual machines with
1,018 cores, and 734 core-hours. Eighty rings each had one machine of 8 cores. Three had two machines each, and one had six. Traffic between machines went through
tunnels that use their own cores. Every host fetched its layers, at 3 MB a layer. [bench/fleet](../../bench/fleet/README.md) has the scripts.

One run was planned. Its reload failed and its service decayed, so we cut it short, and ran again on the same machines:

| Run | Code | Answers checked | Bills checked |
|---|---|---|---|
| 1 | `6c673d68` | 1,181,324 | 1,213,895 |
| 2 | `3aa1265c`, with early versions of `f2281621`, `416e3fca` and `642e4c6f` | 1,757,335 | 1,796,252 |

**Figures are from run 2, unless a line says otherwise.** Each scene ran once, and the scenes followed each other. [The verdicts](where-the-time-goes-cell.jsonl) have every 10 s.
The clients hung up at the end of each run, so the bills of those last answers are only bounded. A few of those had no status line yet, and were not checked.

## Time against the limit

| | Measured | Limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| First load, idle | 22.9 s | 12 s | 1.9 | One copy of 288 MB over the best tunnel, at 200 MB/s; `load_s` of 10; four trips for a trial |
| Reload, until the switch | 40 s | 12 s | 3.3 | The same |
| Whole reload | 357 s | 89 s | 4.0 | That, and one answer of 800 tokens at 96.5 ms. At the target of 200 ms it would be 172 s |
| Good tokens/s, steady | 216,000 | 464,000 | 2.1 | 84 rings at 5,520, the most that the limit on gaps allows |
| Good tokens/s, through the reload | 186,000 | 401,000 | 2.2 | 84 rings at 4,770 |
| Typical first token | 1.24 s | 0.25 s | 5 | Its 311 new rows in one step on an idle ring |
| Typical gap | 194 ms | 96.5 ms | 2.0 | One row through 96 layers |

## Phases

Each cell gives when half, 90% and the last had finished, in seconds from the command. Making the manifest took 1.8 s before that.

| Phase | Of | First load | Reload | Reload with the fault | Why the last were last |
|---|---|---|---|---|---|
| Pin | 1 loader | 0.8 | 1.4 | 1.0 | |
| Fetch | 504 hosts | 8.7, 9.3, 9.5 | 11.4, 12.9, 13.5 | 22, 32, **37** | They waited for others, at the end of a chain of 84. The third load met [the second fault](#2-bad-news-held-up-the-weights) |
| Stage | 84 rings | None | 20.7, 22.5, 23.0 | 37, 43, 47 | They had fetched last. Each reads for `load_s` |
| Start | 504 hosts | 20.0, 20.1, 20.2 | 25.8, 26.3, 27.2 | 49.0, 49.8, 51.9 | Busy rings with little stolen, which presumably had most memory to free. All begin together, once the last has staged |
| Trial | 84 rings | 22.3 to 22.7 | Under 32, under 32, **39** | Under 54, under 57, 57 | More work: the last two had about 800 streams and a queue. All 84 wait for the last |
| Switch | 84 rings | No traffic | 42.0, 43.4, 47.4 | 59, 62, 67 | Slower machines, with 23 to 29% stolen in the reload, which routing avoids |
| Drain | 84 rings | None | 281, 312, **355** | 304, 339, **426** | Slower machines, with 27 to 55% stolen. The last answer had 800 tokens at 279 ms, and was admitted at 130 s |
| Retire | 504 hosts | None | 282, 313, 357 | Done at 430 | Each follows its own drain by about a second |

Staging is known to 2 s and trials to 5 s, since they were sampled. The long tail of the reload is 44 s, of which nearly all is the drain.
The drain's first 280 s are by design: while the new generation has no spare time, later turns stay on the old one.

## What the machines did

These are cores of the median ring's machine, of 8, up to each phase's 90%. They come from the kernel's counts for every thread, every 2 s.

| | Computing | Of which fetching | Threads waiting for a core | Waiting for disk | Stolen | Sent, MB/s | What the phase waited for |
|---|---|---|---|---|---|---|---|
| First load: fetch | 1.4 | 0.70, and 0.5 in the kernel and tunnel | 0.2 | 0.01 | 5.6% | 29 | The host ahead in the chain |
| First load: start | 0.5 | | 0.03 | 0 | 2.6% | 0.4 | `load_s`, which stands for the disk |
| Steady | 2.8 | | 0.5 | 0.01 | 8.6% | 0.9 | The devices |
| Reload: fetch | 3.7 | 0.58 | 2.0, half of it the fetch | 0.01 | 4.0% | 22 | A core, since fetching yields to serving |
| Reload: stage | 3.0 | | 0.5 | 0.01 | 7.8% | 0.9 | `load_s` |
| Reload: start and trial | 3.1 | | 0.8 | 0.01 | 8.0% | 1.1 | The slowest ring |
| Reload: drain | 3.1 | | 0.9 | 0.01 | 11.2% | 1.2 | Answers |

When steady, agents took 1.45 of those cores, which includes sending rows over loopback, and stages took 1.13. A gateway took 0.49 of a core, and 0.42 more in the kernel
and the tunnel. The leading loader took 0.42 and its ledger 0.56, and that machine moved 72 MB/s to and from its disk. In the overload the ledger reached 0.87.

The devices are what is full. Routing moves work off starved machines until the sound rings are at their limit:

| Steady, by time stolen | Rings | Tokens/s a ring | Devices compute | Mean gap: median, p99, ms | Good | Good in the reload |
|---|---|---|---|---|---|---|
| Under 2% | 13 | 4,551 | 90% | 195, 220 | 94.4% | 86.3% |
| 2 to 5% | 8 | 4,197 | 90% | 194, 209 | 93.4% | 83.6% |
| 5 to 15% | 30 | 3,692 | 87% | 193, 241 | 87.1% | 77.7% |
| 15 to 30% | 16 | 2,614 | 79% | 193, 248 | 75.5% | 63.3% |
| More | 13 | 977 | 58% | 222, 392 | 30.0% | 26.8% |
| On two machines, 16 to 18% | 3 | 1,310 to 2,340 | 48 to 69% | 186 to 191, 197 to 253 | 53, 92 and 93% | 13, 73 and 69% |
| On six machines, 17% | 1 | 1,710 | 64% | 190, 200 | 94.0% | 74.0% |

The rings that span machines are limited by their tunnels. The median machine sent 85 MB/s, where a full ring needs 200. With half a share of the traffic, three of four did well when steady.
Theft came in spells of 10 to 60 s, at 30 to 60%, and moved between machines. **Requests whose own ring lost under 2% while they ran were 98.6% good.**
That was 97% at 2 to 5%, 92% at 5 to 10%, and 57% at 20 to 30%.

## Requests

| Milliseconds | Steady: typical | Slowest 1% | Reload: typical | Slowest 1% |
|---|---|---|---|---|
| First token | 1,237 | 5,172 | 1,535 | 30,287 |
| Of which in the head's queue | 128 | 3,429 | 227 | 27,229 |
| Of which going round the ring | 1,082 | 1,671 | 1,271 | 3,024 |
| Outside the gateway, for the whole request | 26 | 60 | 38 | 31 |
| Mean gap | 194 | 306 | 190 | 318 |

Each column is a mean over the middle tenth or the slowest hundredth, from the gateways' access logs. The slowest first tokens are prompts that the head had
judged late, and so put behind the others.

## The scenes

| Scene | Offered tokens/s | Stolen: median ring, worst | Result | Target |
|---|---|---|---|---|
| Steady, 50,600 sessions | 265,000 | 8.6%, 61% | 84.9% good. Run 1 had 82.8%, at 12% stolen | |
| Steady, the load of 64,000 | 332,000 | 10%, 59% | 54.2% good; 21% refused | 99% |
| Steady, the load of 40,000, a minute after the overload | 210,000 | 8.4%, 55% | 88.6% good | |
| A whole reload | 264,000 | 12%, 56% | 72.7% good; 41% in the worst 10 s | 97% |
| One host lost, three times | 265,000 | 7 to 14%, 61% | 68, 50 and 58% of its streams within 2 s; medians 1.8 to 2.0 s; longest 7.3 s | 98% |
| The same, twice | 210,000 | 5 to 7%, 56% | 56 and 70%; medians 1.9 and 1.7 s | 98% |
| 9 rings, 2 gateways, the leader and an etcd member cut off for 70 s, 18 s after a switch | 263,000 | 10%, 58% | 24.5% good from 30 s before to 50 s after; never back over 90% | 85%; 15 s |
| Overload, with five retries | 500,000 | 12%, 59% | 302,000 tokens/s delivered, 1,140 good a ring; 21% of later turns' tries good | 4,000; 85% |
| More overload | 672,000 | 9%, 59% | 318,000 delivered, 250 good a ring | |
| After it | 210,000 | 10%, 59% | 86% good after 60 s | 10 s |

- **The cell was at its capacity at 265,000,** on these machines. So every other scene at that load was an overload as well.
- **The clients' own pauses** of up to 3 s cost the reload about 1.5 points. In the overloads they ran late in 1 to 10% of their seconds, so those figures are too low.
- **A new leader took over within 4 s,** and the load completed. Streams that lost ring and gateway paused for a median of 14.7 s, and 38 s at most.
- **Of 4,964 streams on the lost rings, 421 paused for over 30 s, and 120 for over 60.** Nearly all were of the draining generation. See [the fourth fault](#4-replays-went-in-herds).
- **In an overload the heads' doors fail first.** At 500,000, 42% of the admitted requests had a late first token, and a third on sound rings. At 672,000 all 96 gateways were full as well.
- A usage report took 2.6 s. Listing all 1.8 million bills took 139 s.

### One bill differed

In run 2's worst overload, a client recorded 111 tokens of an answer that was billed, and asked for, as 114. It had given up on a silent gateway, and three
tokens then arrived before the connection closed. The benchmark's client noted their event id, but not the tokens, and so resumed after them. The record
fits that, and a test now reproduces it. The record also kept a refusal's status, so that answer's text was not checked. The shipped transport notes an id only as it passes the event on.

## The four faults

### 1. A reload failed under load

In run 1 the load gave up after 80 s of trials. Ten seconds before that, six rings still had 57 or all 96 of their trial chats waiting, and one such ring holds back all 84.
A new generation starts with no cache, so its first prompts are marked as lacking room. The scheduler passed over such prompts when it chose a generation, and
only the chosen generation looked at its marks again. So while the old one had a queue, they waited for ever, beside the room that had long since come.
Clients' prompts could starve in the same way. Now a mark is believed for 0.1 s (`cfae501e`).

| | Before | After |
|---|---|---|
| A model ring with a full cache and a queue: trials done in 5 s | 7 of 96 | 96 of 96 |
| The cell: from the last stage's start to the switch | Failed after 80 s | 13 and 5 s |

Our first guess was that the quota gave the new generation nothing. `status` showed 45,000 free rows, and the model ring showed the stale marks.
Light rings could not have found this, since they have no limit on a device's memory and run no trials to a verdict.

### 2. Bad news held up the weights

In two of three loads under traffic, a chain's first host failed briefly. In the case that we traced, it knew of no holder of the weights yet. It told the next host that it had failed,
which failed and told the next. That news took 0.55 s a host on starved machines, and no bytes could pass it. So fetching took 45 and 37 s, in place of 13.5.
Now a host keeps its own failure to itself for 3 s. The fix came after both runs. On a loopback chain of 24 hosts, with the holder named 1.5 s late, three alternating pairs gave:

| | Before | After |
|---|---|---|
| From the naming to the last host, s | 1.7, 2.3, 2.5 | 1.0, 1.5, 1.0 |
| Hosts that reported a failure | 24 | 1 |

### 3. Rings stayed slow after a spell of theft

Run 1 slid from 87% good to 45% in nine minutes, with steady load and steady theft. By then 31 rings held 1,700 to 2,500 streams each, at gaps of 500 to 1,900 ms.
Some had only 1% stolen, and a gap that stayed within 1% of one value. That fits a learnt handover of about 15 ms a stage, which makes a head give up the plan's target for
a looser one. The handover was learnt only from stalled steps, and so never fell. We inferred this, and a model ring did not show it.
`f2281621` changed that learning, among other things. Run 2 had no such rings in its 20 minutes.

We first suspected the fivefold stretch of an overloaded ring. But that would have given gaps near 950 ms, which vary with the streams.

### 4. Replays went in herds

After the tenth was lost, two rings had 508 and 317 sessions of the old generation waiting, where an even share of the replays was 66. Their caches filled, and one still had 58 waiting after 70 s.
Each gateway gave a replay to the ring with the least strain and the fewest replays, and knew only of its own. When nearly all rings are strained, all 96 gateways pick the same few.
That may also be why single losses were not hidden. Now a replay takes the best of three rings that its nonce draws.

`experiments/replay_herds.py` runs the real rule on made-up strains, with no new reports. These are the most replays on one ring, in three seeds:

| Cell | Even share | Best of all | Best of three |
|---|---|---|---|
| 32 sound rings | 15 | 25, 25, 25 | 24, 23, 24 |
| 32, a fifth of them sick | 18 | 28, 26, 27 | 28, 28, 28; sick rings got 0 to 2 in all |
| 84 at capacity, one lost | 10 | 96, 86, 96 | 36, 29, 32 |
| 84 overloaded, nine lost | 66 | 1,504, 752, 1,128 | 209, 207, 208 |

**Its effect on pauses and good requests is not measured.** The fix came after both runs, and a run of light rings did not finish on a crowded machine.
[An earlier entry](../decisions/routing-in-a-real-fleet.md#wrong-guesses) had dismissed herding, on ten rings.

## What stands in the way

1. **Streams have no lead.** On sound rings nine in ten answers had a mean gap over 188 ms. The median miss was 213 ms over 169 tokens, so 2 s behind, and it never caught up.
   Four fifths of the steady misses are of this kind.
2. **An overloaded head admits prompts that will be late.** That is most of what the reload lost beyond the steady misses, and most of the overload's.
3. **Routing of new requests has little left to gain.** Only 4.5% of requests went to a ring that had lost over 30% in the 8 s before. Half of those were later turns, which stay with their cache
   while no other ring has room. Moving them all would gain under one point.
4. **Moving streams off a ring in a spell would not pay at this load,** by arithmetic. A move reads about 900 rows, as much as two new requests, and saves at most one.
5. **The drain lasts as long as the slowest machine's longest answer.** A stream can move only within its generation, whose other rings have retired by then.

[The run of 0.8.0](the-fleet-on-many-machines.md) was 92.5% good through a reload with 3.5% stolen, and 38% with 6%. So these figures neither show nor rule out
that the product has got worse. The targets still need a run on quiet machines.
