# A cheaper hop, and why it is not native

[Links with no interpreter](native-links.md) goes on from here, and drops the lending of records.

**The problem.** A row cost 375 to 450 µs of CPU time, and the aim was 0.6 of what `c4cf386d` takes in the same run.
`saturate` was to reach 13,000 tokens/s. The plan was one native path for a whole hop, after a prototype
(`experiments/hop_forward.c`) whose agents took 98 µs a row where ours took 232.

**The result.** Both aims were missed, and the native path was not built. A row takes 0.87 to 0.93 of its former time, and `saturate` gives 10,900 to 11,850.

Figures are µs a row over a whole ring, on shaped hosts at 10 Gbit/s, on AMD EPYC virtual machines. "Loops" are 720 closed loops
of chat's mix, at about 11,000 rows/s. `experiments/hop_cpu.py` takes them by kind of thread. No answer was wrong.

## The profile, and the roofline

`perf` on loops at 0.11.0, on six cores of a quiet machine:

| | All | Python, numpy and libc | Kernel | Cipher | Layers | Other |
|---|---|---|---|---|---|---|
| Five followers' event loops | 58 | 45 | 9 | | | 4 to sum sent rows |
| Five receivers | 48 | 10 | 24 | 14 | | |
| Five senders | 77 | 15 | 45, of which 14 clear and fill pages | 17 | | |
| Twelve stages | 92 | 35 | 7 | | 50 | |
| The head's agent | 28 | 25 | 3 | | | |
| Gateway and loader | 34 | | | | | |
| **In all** | **336** | | | | | |

The cipher, TCP, the layers, the head's own work, the gateway and the loader come to about 190. `c4cf386d` has taken 370 on such a machine,
so 0.6 of it leaves some 30 µs for all that the agents and stages do, and for their wake-ups. Of the senders' kernel time, about half is the
test rig's: between namespaces, a `send` also runs the shaper, the bridge and the other host's TCP.

- **A wake-up costs more than its event.** At the 600 a second that [were counted earlier](quick-hops.md), each takes 200 µs. The loop's profile is flat.
- **The cipher and the layers wait for memory.** Encryption takes 1 µs a row in cache, and 2.8 in a ring.
- **A step's Python is flat too.** For 100 streams on cold caches it takes 310 µs beside 440 for the layers, and no call has over 75.

## What was built

1. **A host sums the rows that it has sent only when their receiver doubts them,** for an hour after a stage there has failed.
   So blame needs one more damaged batch than before.
2. **Quiet news** (`agent/mail.py`). "Sent" and "the rows are whole" wait for the loop's next wake-up, unless work waits for them.
3. **Records are lent to the kernel** with `vmsplice`, from 6 MiB of huge pages. TCP's acknowledgement does not free a page if the
   reader shares the kernel, so the reader sends a receipt of one byte for every eight records. Without one, the sender copies.
4. **Background steps.** A stage pauses and resumes its prefill step by itself. It goes on until the next step's rows are due, and
   sends a decode step's `Done` with its next message. A stage now wakes its agent once for each decode step, where pauses had made that four.
   With quiet news, a host of two stages wakes three times for a microbatch, and not eleven.
5. **A stage's cost is learnt from every 0.1 s of usual steps,** and not every 0.025. The filters were a fifth of a follower's Python.

Three runs of four clusters side by side, on 8 cores each, with 0.1 to 2.8% stolen. All but the first have the self-clocked head.

| Loops | All | Followers' loops | Receivers | Senders | Stages |
|---|---|---|---|---|---|
| `c4cf386d` | 471, 450, 425 | 67, 63, 57 | 75, 72, 67 | 92, 89, 85 | 165, 156, 143 |
| The agent pauses and resumes prefill | 430, 443, 394 | 60, 64, 55 | 70, 71, 63 | 90, 91, 83 | 129, 139, 123 |
| ... with 1 to 3 | 419, 421, 402 | 56, 54, 52 | 69, 72, 69 | 81, 87, 84 | 129, 136, 128 |
| ... and 4 | 403, 412, 372 | 45, 47, 44 | 67, 70, 67 | 82, 83, 81 | 128, 135, 124 |

Changes 1 and 2 were not timed apart. The profile gives the first 5 µs, which leaves the second little or nothing by itself.
Lending alone, on six cores with 6 to 12% stolen, took senders and receivers from 139 and 141 to 117, in one run. Change 5 took the loops from
55 to 61 down to 50, in one run with 14% stolen.

## Against `c4cf386d` and the prototype

These are three runs of `57bc9c8b`, on a quiet 32-core machine with at most 0.2% stolen. Loops ran side by side on 8 cores each, and `saturate` in turn on all 32.

| | `c4cf386d` | Now | The prototype |
|---|---|---|---|
| Loops, µs a row | 424, 405, 396 | 367, 375, 355 | |
| ... agents without the head's, and senders | 217, 209, 202 | 180, 187, 178 | 126, 122, 121 |
| ... stages | 147, 143, 138 | 121, 126, 118 | 60, 58, 58 |
| ... tokens/s; median gap, ms | 3,766 to 3,810; 176 | 3,559 to 3,586; 190 | |
| `saturate`, tokens/s | 10,181, 10,141, 10,035 | 11,561, 11,847, 10,913 | |
| ... its busiest sender; the head's loop | 77 to 84%; 79 to 83% | 81 to 92%; 78 to 81% | |

The prototype has no head, gateway, loader or KV cache. With about 60 µs for the first three it would take 0.6 of `c4cf386d`, so the aim is the roofline here.
**Half of the remaining gap is in the stages,** which is more than the profile explains. Look there first: at the spin around a flag,
at the wake-up for each layer, and at how long rows wait between two stages.

## Options for the sender

One link alone (`experiments/hop_ways.py`), in µs a row on that link, two runs each:

| | Sender | Receiver |
|---|---|---|
| `send`, records of 256 KiB | 14.3, 14.0 | 8.1, 7.5 |
| One socket in place of four | 14.3, 15.0 | 8.1, 7.9 |
| Records of 1 MiB | 14.9, 15.3 | 8.3, 8.1 |
| `sendfile` | 12.8, 12.4 | 7.9, 8.2 |
| `vmsplice`, small pages | 12.9, 12.3 | 8.3, 8.2 |
| **`vmsplice`, huge pages** | 11.1, 11.3 | 7.7, 7.9 |
| ... with the rows in huge pages too (a later pair; 12.0 and 12.9 without) | 12.0, 11.6 | 8.4, 8.4 |

`experiments/hop_knobs.patch` has switches for larger records, one wake-up for a record, prefetching before the cipher, a wider window,
and prefetching over all eight layers. Their runs had 14 to 48% stolen, and show nothing. They are worth running again.

## Background steps, in simulated time

The first version resumed prefill as soon as a decode step ended. On a ring of 48 brief stages only 32% of requests were then good, where all had been:
steps of 2 ms were not announced, so each one in a train met a layer that had just begun. The agent's round trip had hidden that by accident.
Steps are now announced from 1.5 ms, and that ring's median gap is 165 ms, where it was 187. On the Tessaly ring near its knee, one seed gave 95.0% good
against 96.1% when quiet, and 91.7% against 89.6% when stalled.

A longer notice does not help. Past the knee, with one seed each:

| Notice, ms; share of a layer that must fit | Good, quiet | Good, stalled |
|---|---|---|
| **3; 0.75** | 88.1 | 83.2 |
| 3; 0.4 | 86.7 | 82.3 |
| 5; 0.4, 0.75 and 1 | 83.8, 87.5, 87.5 | 80.3, 79.2, 79.9 |
| 7; 0.75 | 86.1 | 80.3 |

## What limits `saturate`

On 32 quiet cores, one run each gave 10,376 tokens/s for `c4cf386d`, 10,849 before these changes and 10,659 after 1 to 4. Each sender's thread was
79 to 84% busy, at 15 µs a row. The head's loop was 75% busy, and each receiver 62 to 67%. At 13,000 tokens/s a sender would need 99% of a core and
the head 92%, and 800 closed loops cannot keep six such queues that full. Python is about a tenth of a sender's time. Lending did not help here.
We suspect that clearing a page was only the first touch of lines that the receiver's core held, which the cipher now pays for.

## What was not built

| Design | At most | Why not |
|---|---|---|
| The link's `Outbox` and `Inbox` in C | 25 µs by the profile, and about half of that with batches of 256 rows | The simulator would no longer run them. The cipher needs the interpreter anyway |
| Stages take their steps from shared memory, and C forwards them | About 25 µs of the loops' 45 | Epochs, leases and two generations on a device would move into C, or need a second path for reloads |
| A step's checks as one C call | 10 µs | See [a native step](native-step.md) |
| The sender as a thread | Its orders and reports | It would wait for the head's loop: see [links](links.md) |

Together these might take 50 µs off about 390. They are estimates from the profile, and the prototype's lead of about 120 µs says that they are too low.

## Wrong guesses

- That links could cost the prototype's 98 µs. On these machines its agents take 121 to 126 µs.
- That lending would halve the sender's kernel time in `saturate`, as clearing and copying had suggested.
- That huge pages under the rows would speed up the cipher or the layers. They changed neither.
