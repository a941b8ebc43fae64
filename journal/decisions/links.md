# One link for each pair of hosts, with decode first

This overturns the transport of [sealed-rows.md](sealed-rows.md), and the lent pages of
[running-ahead.md](running-ahead.md).

**The problem.** Each lane of each ring had four TCP connections of its own. Connections share a wire
and give no priority, so on hosts with real links a decode batch queued behind prefill in the kernel,
at each of five hops. The core never learnt that a send had ended, and the link's measured cost
included those waits. A review also found that both directions had one key, that one secret was both
key and key material, that addresses decided whether to encrypt, and that a ticket left before the
peer's name was checked.

**The roofline.** A row and its table entry are 16,456 bytes, and TCP fills 1,448 of a frame's 1,514.
So a row takes 13.8 µs at 10 Gbit/s, 55 at 2.5 and 138 at 1.

Figures are from virtual machines (AMD EPYC), with each host a network namespace behind `tbf`.
`experiments/link_priority.py` times one link. A cell is the median of about 75 batches in one run.

## Options for priority

A decode batch of 170 rows, from its release until it is whole, while prefill always waits:

| | 10 Gbit/s: ms; wire filled by prefill alone | 2.5 Gbit/s | 1 Gbit/s |
|---|---|---|---|
| The wire's own time | 2.34 | 9.36 | 23.4 |
| **Built** | 2.55 to 2.73; 98 to 100% | 9.1 to 9.5; 85 to 100% | 24.0 to 24.3; 99% |
| No window: the kernel takes all that it will | (the sender is hardly faster than the wire) | 35 to 59 | |
| No pause for a decode batch that is due | 0.2 to 0.4 more | 10.9 to 11.2 | 25.6 |
| BBR, the system's default | 2.80; 77% | 9.5; 99% | |
| Reno | 2.63; 99% | 9.2; 98% | |
| CUBIC | 2.55; 100% | 9.5 | |
| One socket in place of four | 2.65; 99% | | |

A time under the wire's is the shaper's bucket of 256 KiB. With 1 ms of delay each way at 2.5 Gbit/s,
Reno, CUBIC and BBR took 11.4, 11.6 and 12.1 ms. CUBIC is used because it recovers from a loss on a
long path sooner than Reno, which is the fallback since any user may choose it. Four sockets stay for
the networks of [machines.md](../measurements/machines.md), since they cost nothing here.

Rejected on paper:

- **`TCP_NOTSENT_LOWAT`** bounds what the socket has not sent, but not what waits in the qdisc or in a
  switch before a slower port. A window on unacknowledged bytes bounds all three.
- **A small `SO_SNDBUF`** is such a window, but would hold decode back too.
- **Pacing** needs the speed first, and a pacer that is wrong either starves or queues.
- **Acknowledgements of our own** would add a wake-up at each end. TCP's are already counted.

## Where the sender runs

| Beside an event loop that is 60% busy, at 10 Gbit/s | Decode batch, ms | Wire filled |
|---|---|---|
| A thread of the agent | 4.35 | 58% |
| **A process of its own** | 3.05 | 100% |

The process is forked by the stages' spawner, and only for a link between machines. A native relay was
not built: the only AES-GCM that it could link is the system's, at 3.2 GB/s, where `cryptography`'s own
does about 7 in a running link. It would save about 1.3 µs of Python a row and lose 2.7, and need a compiler.

## Cold pages

In real chat, one crossing in twenty took 5 to 7 ms longer. Those had about 300 page faults at the
receiver, of 20 µs each. Decode took the lowest free buffer, which was an untouched one whenever
prefill had a backlog, and trimming gave the pages back every 10 s. Now the lanes take buffers from
opposite ends, and only a surplus of three times is trimmed. A crossing's time over the wire's fell from
0.75 ms to 0.38 on average, and from 7.6 to 2.2 at p99.

## Measuring the link

Under chat at 10 Gbit/s, against a true 13.8 µs a row:

| Measure | µs |
|---|---|
| Median of 2 ms samples, from the sender's thread in the agent | 17 to 23 |
| ... from its own process | 14.7 to 16.4 |
| **Upper quartile of 2 MiB samples** | 14.1; 13.6 to 14.6 from p10 to p90 |

At 2.5 Gbit/s it reads 56.4 (55.8 to 57.5). Small batches fit the shaper's bucket and show nothing, and a
link that had been slow would get only small ones for ever. Padding ends that, for 0.1% of a 10 Gbit/s link.

## `saturate` at 10 Gbit/s

The links carry 72,600 rows/s, or 14,600 tokens/s. The aim was 12,400, and it was missed. On a quiet
machine of 32 cores:

| | Tokens/s | Gbit/s on each link | CPU a row, µs |
|---|---|---|---|
| 0.4.0 | 6,490, 6,670, and 4,500 with 7% stolen | 4.4 to 4.6 | 256 to 271 |
| This transport, under the former schedule | 10,540, 10,800, 10,860 | 7.3 to 7.4 | 234 to 247 |
| ... under the planner | 11,290, 11,310, 11,620 | 7.9 to 8.1 | 218 to 234 |

What is left is CPU at both ends of each link. The sender is 90% busy, at 16 µs a row. About 10 of those
are the kernel's, since between namespaces a `send` also runs the shaper's timers, the bridge and the
other host's TCP, and wakes its reader. Encryption takes 2 to 4, and Python 1.3. The receiver's thread is
73% busy, and shares its interpreter with a loop that takes 18%. A trip of 76 rows took 41 ms: 6 in the
stages, 13 in their queues, 8 in the senders' queues, 6 being written and 9 in the kernel or being read.

None of these gained more than the spread between runs, which was 10,200 to 11,200 for the same code:

| Attempt | Tokens/s | |
|---|---|---|
| A second thread writes while the first encrypts | 11,010, 11,040, 11,390, against the three above | 50 µs more CPU a row. `experiments/links_second_thread.patch` |
| The reader sleeps until a whole record is there | 11,100; 10,100 with the wider window | `experiments/links_low_water.patch` |
| Records of 1,024, 512, 128 and 64 KiB in place of 256 | 10,430; 10,370; 9,270 and 9,870; 7,390 | |
| A window of 3 ms | 10,690 | |
| AES-128 | 11,110 | |
| One socket | 11,150 | |
| 512 KiB, the sleeping reader, 3 ms and AES-128 together | 10,930 | |

The next attempt should relieve both ends at once, with the second thread and a receiver in a process of
its own. On eight cores the same runs gave 7,570 against 0.4.0's 4,210, with the machine 88% busy.

## One stream, and a trip of chat

One stream at 10 Gbit/s took 100.4, 100.7 and 101.8 ms a token, where compute alone is 96.5. 0.4.0
took 99.6, 99.8 and 100.6 in the same runs, and 102.4 against 101.2 on a smaller machine.

`experiments/trip_trace.py` accounts for a trip, and adds about 1.5 ms to it. Under the former schedule, for
decode batches of 113 rows at 10 Gbit/s:

| ms a trip | Mean | Median |
|---|---|---|
| Twelve steps | 149.9 | 150.8 |
| Five senders wake | 1.1 | 1.0 |
| Writing, where the wire alone takes 7.8 | 7.2 | 7.5 |
| The last record's way into shared memory | 3.0 | 2.0 |
| Waiting for eleven device slots, with their wake-ups | 9.8 | 4.8 |

Hosts that stop for 15 ms add 0.3 ms to a link's mean, and set off no timeout in TCP.

## On six separate machines

Six virtual machines of 4 cores held one ring, and a seventh the loader, gateway and client. Their
tunnels have an MTU of 60,000, and a test of 83 rings used the same network for most of the time. Plain
TCP on four sockets carried 128 to 382 MB/s, by pair.

The first window was twice the *least* round trip plus 1 ms. Here the least was 0.8 ms, and an
acknowledgement under load took 3 to 6. So the window sat at its floor, and the slowest links ran and
measured at 72 to 81 MB/s, while plain TCP beside them got 137 or more. The window now uses the usual
round trip of the handshakes, and adds two packets a socket. The same links then measured 145 to 199.

These are all the runs of chat, with 60 s each of warm-up, window and tail. No answer was wrong. A
token needs about 51 KB of each link, and "can carry" divides the sender's own measure by that.

| | Run | Offered tokens/s | Good | Slowest link, MB/s | It can carry | Rows moved, MB/s |
|---|---|---|---|---|---|---|
| First window | Steady | 2,235 | 31.0% | 72 | 1,420 | 63 |
| **Built** | Steady | 1,726 | 95.3%; none refused | 145 | 2,850 | 83 |
| | Steady | 2,403 | 64.5% | 112 | 2,200 | 95 |
| | Through a reload | 1,583 | 74.6% | 81 | 1,590 | 71 |
| 0.4.0 | Through a reload | 1,502 | 33.6% | not timed | | 76 |

The aim was goodput of 80% of what the slowest link can carry, and it was not shown. The one run under
the knee was at 61%, and 19 of its 30 misses were answers that outlasted the short tail. The others were
offered all that the link could carry, or more, because it had slowed meanwhile. They filled 85 to 88% of
it with rows. We do not know whether that link had really slowed, or whether the window held it back
again. A wide window now and then would tell the two apart.

## What was dropped

- **Lent huge pages** helped only agents in one kernel. Without them `saturate` on loopback fell from
  13,700 to 10,850 tokens/s on eight cores. A batch of 170 rows crosses the Unix socket in 0.9 to 1.4 ms.
- **Moving a link for rows to new credentials.** The link now hangs on an ordinary message link, which
  already moves. So a rotation loses nothing, and the sockets for rows need no TLS of their own.

## Wrong guesses

- That encryption was the sender's cost. The kernel's share is three times as large.
- That overlapping encryption with writing would pay. The receiver was nearly as full.
- That `SO_RCVLOWAT` could be left on during `MSG_WAITALL`. The tail of a record is then under the mark, and
  the reader slept until the next batch, for up to 0.9 s.
- That the least round trip sizes a window. It does on a cable, and not in a tunnel.
- That a socket stays blocking. Asking the event loop to watch one makes it non-blocking, for every
  process that shares it, and links broke under their first real backlog.
