# The peers on shaped hosts

**The problem.** On loopback Ray was the fastest peer, because its rows crossed no socket. And no peer had
run chat, so the headline had nothing to be compared with. The aim was twice the fastest peer, on the same hosts.

Every answer of every run here was checked. The peers have no HTTP, encryption or usage.

## `saturate` at 10 Gbit/s

One run each, on 24 cores of a busy machine. A setting is the rows in a batch and the batches in flight.

| Peer | Setting | Congestion control | Tokens/s |
|---|---|---|---|
| gloo | 32, 24 | BBR | 10,800 |
| gloo | 64, 24 | BBR | 10,800 |
| gloo | 64, 36 | BBR | 10,350 |
| gloo | 128, 24 | BBR | 5,460 |
| gloo | 32, 48 | Reno | 8,600 |
| gloo | **64, 24** | **Reno** | **11,050** |
| gloo | 128, 24 | Reno | 10,280 |
| Ray's graph | 128, 12 | BBR | 4,120 |
| Ray's graph | 256, 24 | Reno | 2,570 |
| Ray's graph | 64, 24 | Reno | hung |
| Ray's calls | 256, 24 | Reno | 2,630 |

I expected Ray to stay ahead. But between hosts its rows go through two raylets and gRPC, at about 780 µs
of CPU a row against gloo's 200. Reno stands for a loss-based control, since this machine lets a
namespace choose only that or BBR.

The links carry 14,600 tokens/s, so **nothing can be twice gloo here**. On one quiet machine of 8 cores, in turn,
three rounds, all three are bound by the CPU:

| | Tokens/s |
|---|---|
| gloo, the better of two settings in each round | 8,480; 7,920; 10,510 |
| ringserve at `56fed04` | 7,320; 7,160; 9,100 |
| ringserve at `97e7dba` | 5,260; 5,570; 5,510 |

## Chat through a reload

gloo got what published engines have: equal batches, chunked prefill, a prefix cache and a switch to a
second copy. A full run takes six minutes, so its driver was first tuned against a model of the ring on a
fake clock.

| Change | Good share at 2,200 tokens/s, in the model |
|---|---|
| Each batch goes to the copy that has waited longest | 10 to 37% |
| The old copy's requests are packed into few batches | 60 to 100%, by the setting |

The model's knee was near 2,400, and I believed it. Real gaps were 30 ms longer. gloo copies each batch
into and out of a socket at all 11 hops, also inside a host, and the first copy ran in the stage's own
thread. A sending thread took the median gap from 200 to 193 ms, and the good share from 46 to 82%, in one
short pair of runs on two seeds. With no compute delay it costs 5 to 15%, so `saturate` goes without.

Full windows, two runs at a time on quiet machines of 8 cores, with Reno, and prompts spread over 24 batches:

| Link | Setting | Offered | Good | Stolen CPU |
|---|---|---|---|---|
| 10 Gbit/s | **130, 14** | **1,777** | **96.6%** | 2.0% |
| | 130, 14 | 1,904 | 92.1% | 1.4% |
| | 135, 14 | 1,935 | 90.6% | 2.0% |
| | 140, 14 | 2,025 | 61.5% | 1.4% |
| | 120, 14 | 1,713 | 79.0% | 0.7% |
| | 135, 13 | 1,875 | 64.3% | 0.7% |
| 2.5 Gbit/s | 100, 14 | 1,313 | 100% | 5.5% |
| | 110, 14 | 1,637 | 100% | 5.3% |

So its goodput through a reload is about 1,850 tokens/s at 10 Gbit/s. At 2.5 Gbit/s it is at least 1,640, and
its knee was not found. Seeds differ by more than neighbouring settings do, so a better setting may exist.
Equal batches are the limit: every token waits for 12 stages' worth of prefill, so a batch that keeps the gap
under 200 ms has about 130 rows, and spends three fifths of its time on the fixed cost.

Runs on the shared development machine gave the peer gaps of 220 to 260 ms, and would have flattered us.
