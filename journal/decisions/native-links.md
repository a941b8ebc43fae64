# Links with no interpreter

This replaces the sender's process and the cipher of [links](links.md), and goes on from [a cheaper hop](native-hop.md).

**The problem.** A row was to take 0.6 of the CPU time of `c4cf386d`, and `saturate` was to reach 13,000 tokens/s.
0.12.0 had 0.85 and about 11,600.

**The result.** Both aims were missed. A row takes 0.71 to 0.74 of its former time, and `saturate` gives 11,100 to 11,900.
The links are native, and a stage's step and a follower's decisions are still Python.

Figures are µs a row over a whole ring of shaped hosts at 10 Gbit/s. "Loops" are 720 closed loops of chat's mix, at about 11,000 rows/s.
`experiments/hop_cpu.py` takes them. No answer was wrong.

## Where the time goes

`perf` on loops, on 8 cores of a Xeon (Emerald Rapids) virtual machine with nothing stolen. Each column is one run.
The gateway, whose code hardly changed, took 23 or 24 in all three.

| | `c4cf386d` | 0.12.0 | Now | The least, and how it was found |
|---|---|---|---|---|
| Twelve stages' layers, with both checksums | 58 | 57 | 50 | 40: the same loop on rows in the cache |
| Ten passes of the cipher | 42 | 43 | 30 | 18: the same calls on flushed memory, alone |
| The kernel's TCP, copies and wake-ups, with the rig's shaper | 53 | 48 | 49 | 40: without the wake-ups |
| The rest of the links, which was mostly Python | 27 | 21 | 8 | |
| The rest of the stages | 68 | 47 | 38 | |
| Five followers' event loops | 49 | 25 | 25 | |
| The head, gateway and loader | 54 | 55 | 54 | 54: not part of a hop |
| **In all, by `bench`** | **351** | **296** | **264** | **152** |

The stages' unexplained half was neither the spin round a flag (2) nor page faults (none). Their layers waited for memory, and their
Python ran on cold caches: about 50 µs for each layer of prefill, and 300 for the rest of a step. The cipher waited for memory too.
It ran at 3 GB/s in a ring, and at 10 in the cache.

## The design

- **A sender is a thread that runs no Python.** The event loop puts each batch into a native outbox. `records.py` gives it the header,
  the lane, the hop and the place of the announcement, and `Meter` gives it the window. `outbox.h` has no I/O, so the simulator runs it.
  The sender's process, its channel and its messages are gone.
- **A receiver** takes the interpreter for a batch's header, announcement and end, and no longer for each record. `Inbox` stays in Python.
- **The cipher runs on 1 KiB at a time,** while memory 8 KiB ahead is fetched. A record still has one tag.
- **A stage's layers** all share the fetching of the next row. Its delay, authors, seals and pauses are C passes.

## What each part gained

These are six runs on a 32-core AMD EPYC virtual machine, each of four clusters side by side on 8 cores. The runs marked A and B alternated.

| Loops, µs a row | A | B | A | B | A | B |
|---|---|---|---|---|---|---|
| Stolen, % | 5 to 7 | 1.6 | 4 | 1.7 | 0.1 | 0.1 |
| `c4cf386d` | 487 | 465 | 473 | 456 | 445 | 428 |
| Before these changes | 414 | | 414 | | 375 | |
| The stage's changes | 405 | 389 | 406 | 380 | 363 | 358 |
| ... and the native link, lending its records | | 339 | | 330 | | 303 |
| **... copying them** | 350 | 335 | 346 | 329 | 317 | 315 |
| That over `c4cf386d` | 0.72 | 0.72 | 0.73 | 0.72 | 0.71 | 0.74 |

In the last run the 315 are stages 112, senders 61, receivers 42, followers' loops 38, the gateway 29 and the head 28. The stage's changes were not
timed apart in a ring. Alone, the new fetching took a row from 4.9 µs to 4.2 in each stage on the Xeon. The loops' tokens a second and gaps did not change.

| `saturate`, in turn on all 32 cores, with at most 0.4% stolen | Tokens/s | µs a row | The busiest sender |
|---|---|---|---|
| `c4cf386d` | 9,832, 10,055, 10,515 | 270, 268, 257 | 80 to 84% |
| Lending | 11,454, 11,651, 11,818 | 209, 205, 198 | 75 to 77% |
| **Copying** | 11,140, 11,747, 11,913 | 212, 207, 207 | 75 to 83% |

**Lending is gone,** with its receipts and 110 lines of C. The cipher now writes into a buffer that stays in the cache, which pays for most of
the kernel's copy. That costs a sender up to 2 µs a row in `saturate`, and saves its receiver 1. `experiments/hop_lent_records.patch` brings it back,
and is worth trying on a link faster than 10 Gbit/s. The profile above was taken with lending.

## The cipher

Both a thread and the fetching need a cipher that C can call. `cryptography` exports none, and refuses to work in place.
These are µs a row on the Xeon, for 2 MiB that was flushed from the caches. Runs of two scripts are mixed, so AES-GCM has a range.

| | In the cache | Encrypting | Decrypting |
|---|---|---|---|
| AES-256-GCM of `cryptography`, as before | 1.6 to 1.9 | 3.6 to 4.3 | 2.4 to 2.8 |
| libsodium's AES-256-GCM (PyNaCl) | 4.7 | | |
| libsodium's AEGIS-256 | 3.1 | 4.9 | 3.8 |
| libsodium's AEGIS-128L; in pieces of 2 KiB, each with a tag | 2.3; 2.4 | 4.6; 4.0 | 3.5; 3.2 |
| libaegis's AEGIS-256X2, in pieces | 1.5 | 3.1 | 2.1 |
| libaegis's AEGIS-256X4, whole | 0.9 | 3.2 | 2.3 |
| **... in pieces** | 0.9 | 2.8, or 1.8 into a buffer in the cache | 1.8 |
| ... and stored past the cache | | 2.1 | |

"Decrypting" is a pass from the cache into flushed memory. The system's OpenSSL [was too slow](links.md) before.

`pyaegis` is by libaegis's author. It has no wheel here, so an installation compiles it, which takes 45 s and only the C compiler that we
need anyway. Another binding, `aeg`, has wheels, but is a third party's. We take three addresses from a private module, so the version is
bounded, and a test compares our records with those of the public interface. AEGIS is not among the FIPS ciphers, which some operators
require. It was not timed on a processor without VAES.

## What limits `saturate`

The wire would carry 14,600 tokens/s. The links no longer limit it: `experiments/hop_sender_times.patch` shows each sender with an empty outbox
for 13 to 23% of the time. No prompt queues either, since the median first token takes 130 ms. The 800 streams each wait for their own last token,
so the rate is 800 over the gap. The gap is 67 to 73 ms, and 13,000 needs 61. The head's event loop is 77 to 81% busy, and every token waits for it.
We did not trace how the gap divides between that loop, the microbatches' sizes, and waits behind prefill at stages of one layer, which cannot pause.

One run each, with lending, changed nothing beyond the spread:

| | Tokens/s |
|---|---|
| As built, with 1.7% stolen | 10,647 |
| The head's window of prefill at 2.4 trips in place of 1.2 | 11,131 |
| The link's window at 3 ms in place of 1; both | 11,268; 10,818 |
| Both, copying; both, with stores through the cache | 11,211; 10,988 |
| 4,096 rows in the outbox in place of 1,024; with both windows | 11,287; 11,298 |
| ... and prefill steps of at most 6 or 40 fixed costs in place of 16 | 11,219; 11,149 |
| ... with windows of 1.8 trips and 2 ms; of 4 trips and 6 ms | 11,321; 11,576 |

**A lead for slow links.** At 2.5 Gbit/s on 8 busy cores, the sender always had prefill, and yet found the wire empty about 140 times a second.
A window of 3 ms raised `saturate` there from 3,229 tokens/s to 3,474. But 2.5 ms raised the loops' p99 gap from 230 ms to 254.
Each is one run on a loaded machine, so the window stays at 1 ms.

## What stands in the way

The bytes, the head, the gateway and the loader take 183 of the Xeon's 264, and 0.6 of `c4cf386d` is 211. So the aim leaves 28 for all that stages,
followers and receivers decide, which now takes 71. That is Python on cold caches. A follower wakes 320 times a second, for 190 µs each, and
py-spy gives no function over a tenth of it. Only deciding in C would remove most of it, as the prototype does.

| Not built | At most, by the profile | Why not |
|---|---|---|
| A follower plans a batch's whole way through its host at once, with flags between the steps | 10 | It saves wake-ups, and not the work. A refused step would have to undo those behind it, for two generations |
| Stages take their steps from shared memory | 20 | Epochs, leases and the device's turns would leave the core that the simulator and the safeguards' tests run |
| Prefill's idle layers are slept in C | 5 | Only the stand-in would gain |
| `Inbox` and the pool in C | 4 | The mirror needs the Python one |
| CRC in place of the rows' checksum | 9 | It needs code for each processor, and [the checksum's study](checks-in-the-pass.md) again |

## A wrong blame

On a machine at twice its load, one run in eight of the test that stops a host for 80 ms in every 100 moved the host before it. Six runs of the earlier code passed.
Only the link between the two had been suspected, and the loader then timed each end against the standby. That timing took the upper quartile,
which leaves pauses out, so the choice was chance. A timed link now counts as at most twice as fast as its mean.

## Wrong guesses

- That fetching a whole record before the cipher would help. The fetch then took what the cipher saved: a core gets about 12 GB/s from memory, and only overlap hides that.
- That cold Python waits for page tables. Huge pages under half of the agents and stages, in mid-run, changed their time by under 2% against the other half.
- That records of 1 MiB would save the wake-ups. They fell by a seventh, and the copy out of the kernel grew by as much.
- That pushing each finished row out of the core's cache (`cldemote`) would be free. It cost 0.8 µs a row in each stage.
