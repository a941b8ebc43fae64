# A lost host's cache: a partial mirror, or split replay

## The problem

With the weights staged, a takeover is 2.4 s of noticing, copying and probing, and then a replay. At 3,000 tokens/s
about 330,000 rows are live, and one device runs 25,000 a second however they are scheduled. The target for the
slowest streams is 10 s. So either more devices rebuild the lost layers, or fewer rows need it.

## Split replay

Each host keeps the rows that it has sent. The lost host's predecessor, the standby and the successor take 5, 6 and 5
of its 16 layers. [`split_replay.py`](../experiments/split_replay.py) is its data path, on real processes, shaped hosts and
the product's encrypted links, with the rebuilt rows checked. Four seeds, 265,000 to 298,000 live rows, on a 32-core
machine under a load of 4 to 20. Times leave out the 2.4 s.

| Links, Gbit/s | The standby alone: median; p99 | Split: median; p99 |
|---|---|---|
| 2.5 | 3.6 to 4.3 s; 14.3 to 16.2 s | 3.5 to 4.3 s; 14.4 to 16.1 s |
| 10 | 3.1 to 3.7 s; 12.5 to 14.0 s | 1.4 to 1.8 s; 4.9 to 6.3 s |
| 100 | 3.1 to 3.7 s; 12.5 to 14.0 s | 1.3 to 1.6 s; 4.9 to 5.8 s |

So partial recomputing does pay once it is spread, by 2.2 times, and at 2.5 Gbit/s not at all, since the rows must cross
the link again. Keeping a row costs 1.8 µs in a used page and 14 to 20 µs in a new one, and 4.5 GB on every host.

It was not built into the product. The rebuilt cache stays on the neighbours' devices, so the ring must go on serving
with 11 layers on some devices, a quarter slower, beside a second placement for new conversations. Plans, the journal,
device slots, the planner and usage all take a ring's slices as fixed. The prototype has none of that, so its times are
floors. It also cannot help when the head's host is lost, unless the block tables are kept elsewhere.

## A mirror

A row's cache is 384 KB over all layers, and the standby does not know which host it will replace. At 10 Gbit/s it can
hear 2,800 of the 9,300 new rows of each second. The first estimate was that this covers that share of the live rows,
which gives 15 s. But a copy is worth the time for which it stays live, and answers' lengths differ widely.
[`mirror_choice.py`](../experiments/mirror_choice.py) gives the rows left to replay, of 329,000:

| Choice | 2.5 Gbit/s | 10 | 25 | 100 |
|---|---|---|---|---|
| Oldest rows first | 300,000 | 228,000 | 102,000 | 3,000 |
| At random | 294,000 | 227,000 | 98,000 | 3,000 |
| Newest rows first | 292,000 | 221,000 | 83,000 | 3,000 |
| **Most tokens left** | 266,000 | **158,000** | 37,000 | 3,000 |

**That gain needs to know an answer's length.** The benchmark gives `max_tokens` and `ignore_eos`. Where answers may end
at any token, the choice falls back to the newest first, which by this table is about 3 s slower at 10 Gbit/s.

Two other mirrors were only worked out. A full copy on the neighbours is five times the ring's traffic, and must then
be fetched or run in place. Having the predecessor compute some layers and send their cache reaches 33,000 rows/s.

With [the survey](survey.md), a mirror is only a prefix cache that survives. It needs no acknowledgement, no partial
run and no change to usage, and it has the block tables, so the head's host is no special case.

## Measured

`ringserve bench fault --fault lose-host`, one 8-core machine a run, as the changes came. Longest gap in seconds.

| | Median | p99 |
|---|---|---|
| Staged weights and quick detection, `mirror_rows = 0` | 7.7 | 16.3 |
| The mirror, at 85% of the link (three runs) | 4.4 to 5.0 | 9.9 to 10.5 |
| At 92%, and timing probes together, which alone is 0.25 s (four runs) | 4.1 to 4.6 | 8.4 to 10.1 |
| 4,000 tokens/s, at 85% | 5.4 | 13.0 |
| 2.5 Gbit/s, at 85%, where the ring's rows leave the mirror almost nothing | 6.7 | 20.0 |
| 100 Gbit/s, where this machine's cores limit the links | 4.3 | 9.6 |

At 10 Gbit/s, split replay's floor with the 2.4 s is 7.3 to 8.7 s for a sixth fewer rows, so the two are within about a
second of each other. The mirror is the default because it leaves the ring's shape alone.

Its price is the standby's whole link, 15% of each other host's, a quarter of a core on each host and 1.5 cores on
the standby. Shaped hosts limit only what a host sends, so nothing there would stop six hosts from sending the standby
six links' worth. The head keeps to one link all the same, since a real switch port would.

On a machine with a load of 96, the senders, which run at the lowest priority, fell behind and the p99 was 13.8 s.

## What it costs goodput

On 32 cores, steady chat at 4,450 tokens/s was 99.6% good with a mirror and 100% without, on one seed. On 8 cores, which
all seven hosts share, its 3 cores took a reload at 4,100 to 4,250 down to 68 to 89%. So copies now slow down from 75% of
the room for prefill, and stop at 90%. The price is a longer replay when a ring near its knee loses a host.

## Several standbys

The survey keeps a block only if every stage has it, so a rack's takeover gained nothing from one mirror. One order for all standbys
would keep them equal, but a dead or slow one would then stop or restart the others. Each has its own account, and gets what earlier ones
leave of a host's link. They rank sessions alike, and in a run of `lose-rack` both had copied the same count of rows.

Giving each of two standbys half the hosts would double what a rack of neighbours finds, and leave nothing for two hosts of the same half. It was not built.

## Long contexts

Under 60 agents, the head had copied 255,000 rows, and counted only 96,000 of them for a running session. Part of that was the count, which
left out a later turn until it was first in the ranking. And a context that rested gave up its places
oldest first. That is from its start, and a block is useless without those before it.
[`mirror_contexts.py`](../experiments/mirror_contexts.py) gives the seconds of replay left on 10 Gbit/s, as means over four seeds and 150 to 400 s:

| | Agents | Agents that never rest | Chat |
|---|---|---|---|
| No mirror | 37.3 | 55.3 | 22.9 |
| Before | 26.5 | 38.7 | 7.6 |
| Places go from a context's end, and rows are ranked by their cost | 24.0 | 34.4 | 6.6 |
| And dear contexts are kept for 300 times their cost | 23.9 | 34.1 | 6.6 |
| And a context is expected to go on for 0.01 tokens a row | 23.3 | 33.4 | 6.7 |
| The same with 0.05 | 23.8 | 32.7 | 6.8 |
| **As built:** 0.02, no longer keeping, and every later turn finds its copies | 23.7 | 32.6 | 6.5 |

The guess had been that the ranking was at fault. It is worth a second or so: every row costs the same to copy, and a late one at most 1.8 times as
much to compute. The longer keeping was dropped, and the expectation is 0.02. What is left is the standby's link and memory. It hears
2,800 rows a second and holds 590,000, and 60 agents have about 2 million. The default cannot rise: 590,000 rows are 232 GB beside 278 GB of weights, on a host of 512.

## The sender's priority

`test_mirror` had stalled once on a starved machine. With four of its clusters on one core it did so 12 times of 12, waiting for its copies. The
head's log showed hosts that were behind in nine orders of ten: at niceness 19 a sender has 1.5% of the weight of a stage. It is now 5.
