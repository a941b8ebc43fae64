# Links with no interpreter

This replaces the sender's process and the cipher of [links](links.md), and goes on from [a cheaper hop](native-hop.md).

**The problem.** A row was to take 0.6 of the CPU time of `c4cf386d`, and `saturate` was to reach 13,000 tokens/s.
0.12.0 had 0.85 and about 11,600.

@RESULT@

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

@RUNS@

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

@SAT@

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

## Wrong guesses

- That fetching a whole record before the cipher would help. The fetch then took what the cipher saved: a core gets about 12 GB/s from memory, and only overlap hides that.
- That cold Python waits for page tables. Huge pages under half of the agents and stages, in mid-run, changed their time by under 2% against the other half.
- That records of 1 MiB would save the wake-ups. They fell by a seventh, and the copy out of the kernel grew by as much.
- That pushing each finished row out of the core's cache (`cldemote`) would be free. It cost 0.8 µs a row in each stage.
