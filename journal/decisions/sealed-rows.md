# Sealed rows

> Partly overturned: [links](links.md) replaced its keys and framing.

**The problem.** Between machines, rows travelled in Python's TLS at 19 to 26 µs a row, three times
a plain socket. A car crosses five links in series, and each millisecond of a trip costs about 25
tokens/s. That TLS also never changed its key. RFC 8446 allows one AES-GCM key about 24 million full
records, which a busy link sends in half an hour, and Python's `ssl` cannot ask for a key update.

## Options

A car of 176 rows over loopback after 10 ms of sleep, with its answer, on four cores of a busy
machine. Each range is of three medians. `experiments/link_ways.py` and `experiments/native_tls.c`
repeat them.

| Way | ms a car | Verdict |
|---|---|---|
| Plain, for comparison | 1.09 to 1.18 | |
| Python's TLS | 3.35 to 3.63 | Kept for an agent of 0.2.0 |
| TLS from a native loop, with buffered writes and read-ahead | 2.49 to 2.72 | No: the system's OpenSSL 3.0 is the limit, and it needs a compiler |
| AES-GCM in chunks of 128 KiB, through `cryptography` | 1.66 to 1.87 | |
| ... with a second thread that sends | 1.98 to 2.40 | No: the hand-over costs more than the overlap gains |
| ... on two sockets, with a thread for each | 1.45 to 1.91 | No: too little for twice the threads |
| **... dealt out to four sockets by one thread** | 1.64 to 2.00 | Built |
| ... under BBR instead of Reno, one socket and four | 2.28 to 2.51, 1.85 to 2.43 | The system's choice is left alone |

The OpenSSL inside `cryptography` encrypts at 10 to 15 GB/s, against the system's 2.6. Chunks of 64 to
512 KiB did alike. Version 47 can write into a given buffer but keeps the interpreter lock, so we ask
for 51, which we saw release it.

With `saturate --encrypt-rows` on those four cores, two runs each, a row's CPU fell from 263 and 264 µs
to 169 and 186, and tokens/s rose from 2,867 and 3,013 to 4,231 and 4,475. Without encryption nothing
changed: 6,468 to 7,862 before and 6,585 to 7,443 after, in three runs each.

## On rented machines the network is the limit

Virtual machines of 8 cores on a tunnelled network, each sending and receiving at once, in ms a car.
One row and its answer took 2.6 to 3.8 ms.

| Pair of machines | Plain | TLS | Sealed | 2 sockets, plain | 4 | 8 |
|---|---|---|---|---|---|---|
| Near each other | 14 | 15 to 16 | 14 to 16 | 8.5 or 14 | 10 to 11 | 12 |
| Far apart | 44 to 59 | 47 to 61 | 44 to 50 | 25 to 48 | 34 to 46 | 26 to 54 |

Encryption made no difference there, and neither did BBR, CUBIC or Reno, or 10 ms of idle time. More
sockets did, by luck: the network seems to hash each connection onto one of two paths. Public clouds
also limit single connections. In a ring of six near machines under 400 closed loops, the head measured:

| Sockets | µs a row on five links | Tokens/s in four runs |
|---|---|---|
| 1, in TLS | | 1,156 and 1,234 (two runs) |
| 1 | 405 to 484 | 1,180, 1,269, 1,809, 1,851 |
| **4** | 294 to 377 | 1,426, 1,446, 1,634, 1,953 |
| 8 | 278 to 318 | 1,238, 1,323, 1,448, 1,519 |

Eight were quickest as a rule, but stalled more often on the noisiest link. The tokens/s say little:
they mostly show whether that schedule mistook its own queues for slow hops, which these runs brought
to light (see [machines.md](../measurements/machines.md)).

## The design

- **TLS still decides who may connect.** Every socket starts with the whole handshake. The listener then
  sends a fresh key inside TLS, and a ticket for each further socket, which serves once. So a recorded
  link cannot be played again, and nobody outside can force the older way.
- **A nonce is the chunk's number on the link**, across all its sockets, and is never sent. The chunk's
  socket follows from that number too. So no length, number or other field crosses unauthenticated, and
  the reader needs no buffer for reordering. Rows go one way, so there is one key.
- **A key lasts 65,536 chunks**, at most 8 GiB. Both ends then derive the next by HKDF, as TLS would.
- **A chunk is decrypted straight into shared memory**, before its tag is known to hold. No stage reads
  it until the frame is announced or its gate opens, and a failed tag ends the link before either.
- **A goodbye is a sealed header**, so a cut connection cannot pass for a rotation.

An upgrade of five agents from 0.2.0, one at a time under traffic, with a rotation half way and one at
the end, failed none of 1,265 requests. Each link changed to four sockets once both its ends were new.

Links for messages stay in TLS under one key. They carry about a thousandth of the bytes.

## Checking credentials

Every link had its own task that looked at the credential files every 2 s. Now a node looks once for
its messages and once for its rows. With 240 idle stages the agents went from 0.33 or 0.34 cores to 0.29
or 0.30, so those checks were only a part of their idle cost.

## Wrong guesses

- That TLS was what held the rented machines back. A plain socket was just as slow.
- That encrypting while the last chunk is sent would pay. Encryption is a small part of a chunk's time.
- That a further socket could simply join in the order of its dialling. Each handshake ends on a thread of
  its own, so a later one can overtake. Each place has its own ticket.

## Links for messages

These stay in TLS, and had kept one key for life. That began to matter when results took their tables to a
[notary](usage.md#a-ring-that-ends-on-its-heads-host): by estimate about 2 MB/s on a full ring, which reaches
TLS's 362 GiB in two days. A link now moves to a new connection after 64 GiB, as it does in a rotation.
Moving every hour was rejected on paper, since it would put every idle link through that step for no gain.
The move is tested with a limit of 100 KB, and no run has reached the real one.
