# Running ahead of the stages

> Partly overturned: lent pages are gone, and the notice is 3 ms: see [links](links.md) and [planner](planner.md).

**The problem.** Chat stopped near 3,600 tokens/s, where the same scheduling code reached 4,790 in
simulation. Traces showed why: of the 100 ms that a trip has for rows, 21 to 32 went to links and
wake-ups, at about 25 tokens/s each. A car woke seven threads on each host, one after the other.

All figures here are from a 32-core virtual machine with other work on it, mostly single runs.
`figures-of-0.4.0.md` has the careful ones.

## What a wake-up costs

| A thread that has slept for | Wakes in, µs (median, p99) |
|---|---|
| 0.2 to 1 ms | 55 to 66, 180 |
| 5 ms | 149, 300 |

One row over loopback took 273 µs after 10 ms of sleep, and still 121 µs with the receiver spinning,
because the sender's code and data had gone cold. So the wake-ups could not be made cheap. They could
be moved to a time when nobody waits for them.

## Options

| Option | Verdict |
|---|---|
| Pin each cluster to a few cores, to keep them awake | Tried earlier: the loss rose to 46 ms |
| Spin in every stage and agent | Not built: 18 cores a ring, and a machine with several rings would collapse |
| Let link threads run the core under a lock | Not built: it saves two wake-ups of seven |
| Let a stage hand straight to the next | Not built: the agent is to forward and fence each hop |
| The agent predicts a turn's end with its own timer | Not built: its timers are 1 ms coarse, and it does not know whether the turn started |
| **The stage announces its end 2 ms ahead, and takers wait at a gate** | Built |

This is what engines for GPUs do with stream events: the next step is queued while the present one
runs. The notice comes from a thread and from the agent's measured cost, so it knows nothing of the
stand-in's delay, and a real back end gets it too. Nobody reads a row before its release. To hold the
design to that, the simulator's stages write their rows only at the release.

The cores hardly changed, because the whole agent simply lives about 1.5 ms ahead of its stages.

| | Before | With gates and lent pages |
|---|---|---|
| Handing over 12 turns, ms | 7.8 | 2.0 |
| Rows in a car | 162 | 174 to 181 |
| Chat | 100% at 3,562 offered; 94% at 4,087 | 99.9% at 4,670 |
| Chat through a reload | 84% at 3,675 | 99.9% at 4,042; 60% at 4,587 |
| One stream, ms a token | 103.5 | 101.4; with naps before the gate is due, 99.9 to 100.6 |

These did not carry over to a benchmark machine that ran five clusters at once, where 4,404 was only
73% good. The ring still depends on how quickly its host wakes threads.

The trace of a reload had no overlap among 66,952 turns, so two generations still share one device.

Details that were not obvious:

- **A gate is a number, not a flag or a semaphore.** A semaphore that was posted for a turn which had
  been handed back would have opened the next gate early. A counter would let a restarted stage open
  its predecessor's gates. With equality on a number that is never reused, every failure looks shut.
- **Two generations need a gate between them**, or the early grant would run both at once, which is
  capacity that no device has.
- **Buffers are counted**, since the next stage may drop a batch that this one still writes.
- **A slow link announces late**, when about 2 ms of the frame are left. Otherwise the place would
  stand idle at the gate, and the forecasts would drift by a link's time at each host.
- **Naps, not a spin.** Both took a hand-over from 0.16 to 0.07 ms. `sched_yield` can give a whole
  time slice away on a crowded core, so waiters sleep 20 µs at a time for half a millisecond.

## Links

A car of 176 rows over loopback, after 10 ms of sleep, in C:

| Way | Median, µs | CPU a row, µs |
|---|---|---|
| `send` | 1,262 | 10.7 |
| `send` on 2 and 4 sockets | 1,002 and 650 | 15 |
| `send` from huge pages | 1,296 | 11.6 |
| `sendfile` | 1,302 | 10.8 |
| **`sendfile` from huge pages** | 644 | 5.6 |
| ... on 2 sockets | 495 | 6.9 |
| ... into memory that the receiver has just touched | no change | |

`sendfile` had been tried and dropped. It pays only together with huge pages, which shared memory gets
through `MADV_COLLAPSE` even where they are off by default. The price is that the socket refers to the
buffer until the reader has copied it. So the reader answers each large frame, and a link that breaks
takes its lent pages with it: a paused reader would otherwise read a later batch's rows into an epoch
that it still thinks open. That gain exists only between agents on one machine.

TLS, in Python, 144 rows: 3.7 ms on one socket, 3.8 with `TCP_CORK`, 2.4 to 2.9 on two sockets and 3.3
to 3.9 on four, where the threads fight for the interpreter at every record. None was worth its code.
[Sealed rows](sealed-rows.md) replaced it.

None of this brought [`saturate`](../measurements/saturate.md) near its target.

## Wrong guesses

- That striping would be needed for the target. Most of a hop was waiting, not copying.
- That refusals below the knee were a fault in admission. The same seed refused nothing with the
  machine to itself. The load keeps rising after the scored window, as later turns build up, and on a
  shared machine that probably passed the knee.
