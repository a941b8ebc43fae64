# Weights travel by digest, down chains

## The problem

A reload needed an operator to copy 280 GB to every host. If each of 84 rings read a bucket for itself, the bucket would
send 84 copies: two hours at 25 Gbit/s, where one copy takes 90 s. The aims were that every host has its share within 1.3 times
the floor, that the source sends at most 1.2 copies, and that chat does not notice.

## Engines

None of these was run. The judgement is from their documentation.

| Engine | For | Against |
|---|---|---|
| Dragonfly, Kraken | Proven at thousands of hosts | A scheduler or tracker, seed peers and a daemon on each host, with ports and trust of their own. `load` would not be all that an operator does |
| libtorrent | A library, with piece priorities, TLS and web seeds | Another port, and certificates that name each torrent. Web seeds cannot sign S3 requests. A piece is passed on only once it is whole |
| Ray's object store, NCCL | Quick | They need a fixed group of live processes, and keep nothing on disk |

Most of such an engine finds out who has what, among strangers. Here the plan already says who needs what, and there are
authenticated links. What is left is one question on a link, and a rule for whom to ask.

For sources, obstore won over fsspec. It is one wheel for S3, GCS and HTTPS, and imports in 15 ms. fsspec needs s3fs, gcsfs and aiohttp beside it.
With no keys obstore asks the cloud's metadata address, which off a cloud is a slow and obscure failure. So that needs a variable.

## Decisions

**Sparse copies of the model's own files, not a file for each tensor.** Back ends and plug-ins read folders. A store of tensors would have
changed every reader, or needed a second copy. The price is that an unchanged tensor is copied on the disk and not shared.
In return, pruning is the removal of a folder, with no counts of references.

**No record of what has arrived.** A node hashes what is there, and skips holes. A bitmap would need a sync for each piece, and could
still lie after a disk fault. The price is one more read of a host's share when its agent starts or a generation is saved, at 1.0 GB/s for each of up to
8 threads. Only a stage that must read the disk waits for that. Pinning also reads the model twice, since a plug-in's digests say nothing about offsets.

**The inventory is in the pin,** so rollbacks, `recover` and manifests carry it with no new code. Pieces are whole tensors, cut at 128 MiB,
which keeps it about as large as the digests were. Pieces of 4 MiB would have put 70,000 digests in every assignment. Chunks are therefore passed on before they can be checked.
A host says `Whole` only once its own copy is right, and `Again` otherwise, so one bad source does not make a whole chain distrust its neighbours.

**Chains, not trees or a swarm.** In the fleet workload a host's link is 2.4 times its share of the source's, so a tree could hardly fan out.
A chain costs one chunk of delay for each host, so a chunk is a 64th of its piece. A node waits only for hosts ahead of it, so there is no deadlock.

**Shares are a message of their own,** not part of the assignment. They need no signature and are never stored, so they can carry a URL's credentials, and follow who is in contact.

**The helper process lives only while there is work.** On a host the keeper forks it, so it costs no imports.

**After a failure, the host at depth d goes to the source in one round of d + 1.** If all went, a source that had been down for a moment would meet the
whole fleet. If none did, one first host without credentials would block its chain.

## Rows first

The benchmark's links have one queue, so marks and socket priorities do nothing there. What weights can add to that queue is what they have in flight.
So all of a node's transfers share one window: 128 KiB, and a millisecond of what it has lately sent.

## What was measured

Each figure is one run, as a multiple of the floor. Packet headers alone make that 1.05, and the command takes about 2 s to start.
The source sent 1.05 or 1.06 copies in all but the smallest runs.

| Fleet, on 4 cores | Rings, MB a layer | Before | After |
|---|---|---|---|
| One window for the node, in place of 96 KiB for each link. 24 links together were far more than the source's queue | 3, 0.3 | 1.63 | 1.37 |
| Cubic in place of BBR, with a slightly smaller window. One chain had been getting a sixth of another's rate | 8, 1.5 | 1.33 | 1.19 |
| Chunks take turns, 8 at once. Chains still differed twofold | 8, 1.5 | 1.19 | 1.19 |
| 4 at once, sharing the window among only those. Chains stayed within a quarter of each other by the end | 8, 1.5 | 1.19 | 1.18 |

An uneven source looks harmless, since its link is full either way. But the last chain then runs at its hosts' full speed, where each host added
0.3 to 0.4 s. That would be 30 s in a chain of 84. One whole chain of 84 hosts, with a sixth of the source's link, took 1.12. Fourteen rings at full size took 1.23 before Cubic and turns, and 1.16 after.

**All 504 hosts together fail**, in one run on 16 cores at `dca1e4d`. As the load was saved, the two hosts whose logs were read found the loader silent and dropped
their control links. Only the gateway had joined again 80 s later. The chains' first host could not ask the loader where to read, so the load
ended after 60 s. Why the loader fell silent was not measured. The suspects are its work on 504 assignments, and then the handshakes of every host at once.

| A ring and a standby, at 2.5 Gbit/s | Cores | Chat | Times the floor |
|---|---|---|---|
| Chunks as messages in the link's TLS | 8 | 2,860 tokens/s | 2.19 |
| Chunks on threads, on a second connection | 4 | Almost none | 1.35 |
| The same, with Cubic and turns | 4 | Almost none | 1.45 |
| The same | 8 | 2,480 tokens/s | 1.34 |

That last run took 20.6 s from the command, where the aim was 20.0. All 306 of its requests were good, and no packet was dropped.
Its chat was set to 3,000 tokens/s, but so short a window happened to offer less. Three later runs shared their cores with other work,
which the helper's low priority yields to. They took 1.32, 1.63 and 1.60 times the floor, with 100% good at 3,236 and 3,207 tokens/s, and 98.4% at 3,517.
Three more had 8 cores of their own, beside the failed run of the fleet: 1.64, 1.32 and 1.41, with 100% good at 2,897 and 3,140, and 99.4% at 3,154.

The wrong guess was that one event loop could do a standby's TLS. It was 72% busy at 165 MB/s. Threads cut the standby's user time from 8.6 s to 5.2 s for
2.4 GB, about half of which is now SHA-256 (`experiments/weights_chain.py`; the machine was short of memory in these trials). These gained nothing: a window eight times as large,
tuning `malloc`, and `POSIX_FADV_WILLNEED` before each write. On this machine `dd` fills the page cache at only 350 to 410 MB/s, against the 312 that a standby needs.
Direct I/O reached 1.2 GB/s there, and is the next thing to try. So are more than four streams, for links of 25 Gbit/s.

## Downloads

A URL's server knows nothing of rows, and at first filled the queue before a host. The host now limits TCP's receive window by the same rule.
obstore hands out no sockets, so the helper finds them among its own descriptors. A proxy on loopback would have copied every byte once more.
The window allows two round trips, since by arithmetic each pause between requests would otherwise shrink it further.
One run each, at 1 Gbit/s with a queue of 100 ms, on a busy machine (`experiments/weights_download.py`):

| Round trip | A small packet's wait, median / p95: before | After | Mbit/s: before | After |
|---|---|---|---|---|
| 0.5 ms | 37 / 94 ms | 4.6 / 9.9 ms | 919 | 870 |
| 30 ms | 37 / 87 ms | 27 / 43 ms | 877 | 846 |
