# The head's turn-round, and prefill that runs ahead

**The problem.** By the head's own estimate, a microbatch's trip had 32 ms that no stage or wire explained, and 50 on stalled hosts.
So microbatches had 111 rows where 189 would fit. The aim was to trace those milliseconds and remove the largest part.

**The result.** With nothing stolen, the hops lose about 12 ms, and half of that was at the head. The rest is microbatches waiting for each other,
and it grows with stalls. The head's event loop now has about half the work, and `saturate` is within 2% of 0.14.0 again. Devices no longer wait between prefill steps, which is 1 to 3% of their
time. Free hops would be worth about 4%, so the data path cannot close the gap to the targets.

All real runs but `saturate` had shaped hosts at 10 Gbit/s. All were on 8 cores of a busy virtual machine (AMD EPYC). No answer was wrong.

## A trip, accounted for

[The tracer](../experiments/hop_trace.py) follows each microbatch through every stage. Each column is one run of `47f41815`, with 500 to 1,800 trips.
[The ring's table](../measurements/where-the-time-goes-ring.md) has the same for a whole reload after the changes.

| Mean ms a trip | 850 closed loops | Chat at 4,300 | Chat at 3,800, stalled for 9% | The least, and why |
|---|---|---|---|---|
| Stolen, % | 0.1 | 8.7 | 25 | |
| Rows | 144 | 112 | 48 | |
| From the last stage to the head | 1.8 | 3.0 | 6.1 | 0.7: the quickest tenth |
| At the first stage: the head's Python, and a layer of prefill | 4.1 | 4.4 | 2.6 | 1.1: the quickest tenth of the Python, when it has waited for no layer |
| Behind a layer of prefill, at the other eleven | 2.2 | 5.7 | 7.5 | 0, if devices idle for as long instead |
| Five links beyond the wire's time, with the cipher | 1.5 | 5.5 | 16.0 | 0.2: the quickest tenth |
| Twelve stages wake | 1.1 | 2.3 | 4.5 | 0.5: the same |
| Their orders come late | 0.3 | 0.6 | 4.4 | 0 |
| Twelve steps overrun, up to their flags | 0.9 | 2.9 | 15.8 | 0.6: the quickest tenth |
| **The hops in all** | **11.9** | **24.4** | **56.9** | **3.1** |
| Behind another decode step | 4.1 | 5.3 | 38.1 | 0, with even sizes and spacing |
| The head's own estimate of all this | 9.6 | 21.4 | 76.1 | |

- Checksums cost the trip nothing here. A step's arithmetic and checks take 1 ms, within the device's 13.
- Prefill's bytes on a link, and TLS on the way back, are within the rows for the links and for the way to the head. They were not timed apart.
- The head's estimate is of the largest microbatch, which waits for no other. The smaller ones catch up with it.
- By arithmetic, 1 ms of a trip is worth 0.33% of a stage's time.

## Wake-ups

| A decode step goes | Processes | Wake-ups ahead of its rows | Wake-ups that its rows wait for |
|---|---|---|---|
| To the same host's next stage | 3 | 3: the announcer, the agent, the next stage | 2: the stage at its step's end, and the next at the flag |
| To another host | 4 | 6: the announcer, its agent, the sender, the receiver, its agent, the next stage | 4: the stage, the sender, the receiver, the next stage |
| Back to the first stage | 4 | | 4: the stage, its agent, the head's agent, the first stage |

That is 36 on a trip's critical path, counted from the code. A receiver wakes for each of about ten records, and counts as one. The kernel counted these sleeps a second under the closed loops:
263 for a stage, 26 for its announcer, 232 for a follower's event loop, 121 for a sender and 848 for a receiver. None on the critical path was removed. Each is the end of a device's work,
or a crossing between processes that the design requires. The two that a device waited for between prefill steps are now ahead of time.

## What was changed

**1. [No event walks all streams](../bugs/hosts/every-event-walked-all-streams.md).** One run each under 850 closed loops: the head's loop went from 44% busy to 24%,
and its Python between tokens and order from 3.4 ms to 2.7. This scan, and not the new checksums, was probably most of what `saturate` had lost since 0.14.0. No check was changed.

**2. Sessions have slots, and the loops over tokens look up no enumeration.** Python 3.11 gives an object with over 30 attributes its own hash table, and an enumeration's member costs 76 ns where a call costs 27.
[A benchmark on flushed caches](../experiments/turn_round.py) ran the versions in turn, eight times each:

| ms | Before | Slots | ... and the loops |
|---|---|---|---|
| A microbatch of about 140 tokens | 2.8 to 4.6 | 2.7 to 3.4 | 2.0 to 2.7 |
| A tick | 3.8 to 7.0 | 3.1 to 4.0 | 2.5 to 3.2 |
| A heartbeat | 0.86 to 1.38 | 0.64 to 0.79 | 0.56 to 0.71 |

**3. The next prefill step is handed out before the last one ends.** The trace also showed the devices' gaps. Between two prefill steps a device waited 0.7 ms for its agent,
and the first one 1.9 ms, since the head made the step only then. That was 1.9 and 2.9% of their time. Both gaps are now 0.18 ms.
A stage announces the step as the layer begins that brings it within 3 ms of its expected end, so this needs nothing of the back end.

| 1,200 closed loops, three alternating pairs, at most 0.3% stolen | Without | With |
|---|---|---|
| Tokens/s | 4,601, 4,485, 4,668 | 4,496, 4,760, 4,726 |
| Stages idle, % | 6.0, 7.3, 5.5 | 5.8, 4.9, 4.8 |
| Prefill's fixed cost, % | 9.0, 9.1, 9.2 | 9.9, 9.5, 9.8 |

The mean gain of 1.7% is within the runs' spread, and 1,000 loops, which did not fill the ring, gained nothing. Prefill steps became slightly smaller, probably because fewer have caught up when a stage takes the next.

| `saturate` on 8 cores, three runs of 10 s in turn, at most 0.1% stolen | 0.14.0 | `47f41815` | `6cd64fe2` |
|---|---|---|---|
| Tokens/s | 9,744, 9,555, 9,789 | 8,926, 8,511, 8,008 | 9,468, 9,155, 9,909 |
| CPU a row, µs | 205, 218, 214 | 221, 232, 263 | 205, 207, 193 |
| Median gap, ms | 79, 82, 80 | 88, 92, 95 | 74, 75, 67 |

The last column also has other changes to the head and the gateway, so its gain is not shown to be that of changes 1 and 2. A single run of 5 s with only those gave 8,757 tokens/s, on a busier machine,
where two later commits gave 7,939 and 8,085. The shorter gap comes with a later first token: 0.28 s at `20fc9cca`, and 1.3 s after the two changes to the schedule that end in `2376be7f`.

## The limits, and what lost

These are [simulated](../experiments/hop_limits.py), before change 3, with more closed loops than fit. Each figure is the change in tokens a second, over two to eight seeds.
A quiet ring gave 4,880, and its seeds differ by about 0.5%. A stalled one gave 4,000, and its differ by 1.5%.

| | Quiet, % | Stalled, % | |
|---|---|---|---|
| Hops that are nearly free | +4.3 | | The limit |
| A head that takes no time | +1.3 | | The limit |
| Notice of 5, 7 and 12 ms, for 3 | +1.4, +0.4, -1.8 | -0.4, -1.6 | Trips shorten, and stages idle for as long. Real links already give about 5 |
| A hint to a host's second stage, 3 ms before its order | 0.0 | | |
| A layer starts if all, 0.3 or none of it fits, for 0.75 | 0.0, -1.5, -7.2 | +0.9, -3.8, -11 | |
| The first stage foresees each microbatch by 2 ms, at no cost | +1.4 | +1.5 | The limit of the next row |
| It stops its prefill while the head judges the tokens ([patch](../experiments/first_stage_notice.patch), for `20fc9cca`) | +0.4 | 0.0 | One real run took 1 ms off a trip. That is not worth a second call into the core |

Two designs were not built. Starting the stand-in's next layer at the last one's deadline would hide late wake-ups, which are 2.4% of a stage's time with 9% stolen. But no real back end here would gain.
Making the next table before its tokens return would save at most the head's 1.3%, and would need a second path for every ending and block.

## Wrong guesses

- That the 32 ms were in the hops. On a quiet machine the head's estimate was 10 ms in steady traffic, and 15 in a reload.
- That the new checksums had slowed `saturate`.
- That only the trip mattered. The gaps between prefill steps cost as much as 6 to 9 ms of it.
