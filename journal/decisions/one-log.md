# One log, confirmed by three copy holders

## The problem

0.10.0 kept the journal, the keys and the ledger in three SQLite files on one disk. When that disk came back old, marks,
votes and seals on lock files tried to notice, and the best outcome was a halt. A snapshot went unnoticed while most nodes
had no later mark, and two rotations voided the witnesses. Each patch narrowed a case and added a detector.

The replacement is a rule. The three share one log, a record is confirmed once most of three nodes have it, and a loader
starts from the latest log that it hears. `etcd.md` covers the replicated store, which keeps the same records.

## Options

| Option | Verdict |
|---|---|
| A start hears every holder | Safe even if a node's disk is old too, but one dead node stops a reboot |
| Any two nodes witness a commit | A start cannot know which two, so it must hear every node |
| **Three named holders, of which most confirm and most are heard** | Chosen. It loses a commit only if the loader's disk and a node's are both old |
| Holders that run Raft's checks themselves | Not built. A holder would have to read terms and configurations, which are encrypted |
| **Holders that only compare and set** | Chosen. A write names the exact state that it expects, so one comparison fences old terms, late writes and emptied disks |
| Segment files on nodes, since agents load no SQL | Not built. Trimming one stream among others, and a restart with 13 GB, need an index. A chosen node loads SQLite late, and stages never do |
| Splitting large records | Not built. A link carries 48 MiB, and only etcd has to cut them |
| Re-encrypting the copies before a rotation drops a key | Not built. `rotate` edits files, and cannot know that a node which is off has been reached. Keeping every key costs 73 bytes a rotation |

Keeping old keys has a price. A loader with no log of its own believes a copy under a key that has leaked. One whose own
copy is under the newest key refuses a later log under any other.

A trimmed log has gaps, so a chain of digests cannot show that nothing was left out. Each record therefore also names the
last record of every stream before it. A gap is accepted only where a sealed floor explains it.

## What the search found

An exhaustive model of the bare rule left out `forget`, trimming, interrupted starts, several loaders and small clusters.
`tests/log/search.py` runs the real cores with all of those. From many of its states it also tries further starts, on
copies of the disks.

- A node that was being filled held a log from the time when only the loader was named. An emptied loader took that log,
  found that it needed no node, and lost everything after it. Such a log now counts only on the loader's own disk.
- A page that was read for a new holder was written after that node had been told to delete its copy. The copy then lacked
  its first records, and could not be used for a start.
- One reported loss was the search's own fault. It copied the loader's disk at a crash, so a late write made a state that
  the real disk never had.
- A check that only the current term is confirmed by counting turned out to be dead code, since only this term's records
  ever wait for confirmation.

It catches 13 weaker rules. At first it missed four, because dead holders were the only ones ever replaced, and starts were
tried too seldom. It does not catch "a part of the log fills a node" within 4,000 seeds. The likely reason is that such a
node also reports the last confirmed position, which stops the start by itself.

## Wrong guesses

- That a loader whose log names no node could confirm alone, since nothing can be at stake yet. A test on real processes
  put back the image from just after `init`, while the nodes were off. The loader confirmed loads, and a final report of
  zero. The search had excluded that disk by design. Now nothing is confirmed until a node holds a copy.
- On paper, that a former holder could simply delete its copy. A small cluster's start counts an empty node as heard, so an old disk
  would have started beside it. It keeps the last confirmed position instead.
- On paper, that terms alone could rank two logs. After `forget` or `recover`, a node that returns may have a higher term in a
  history that was given up. Records have an era, which ranks first.
- That a node whose disk has failed should be left out for 30 s. With no other node, a recovery waited that long. It is now
  only the last choice.

## Speed

`bench/log_commits.py`, with the loader and three holders on four cores and one disk, over TLS on loopback. Each request
appends two records, and does no batching of its own.

| Clients | Requests a second | p50 of an append | p99 |
|---|---|---|---|
| 1 | 51 to 90 | 5 to 11 ms | 13 to 20 ms |
| 16 | 730 to 1,260 | 6 to 12 ms | 16 to 28 ms |
| 256 | 4,860 to 5,600 | 17 to 23 ms | 65 to 91 ms |

Those are four runs on a machine with a load average of 60 to 85, so a quiet one should do better. With 500 MiB in the log
and everything in one process, filling a new holder took 6.7 s, in which the slowest commit took 0.17 s. An emptied loader
caught up in 6.4 s.

A record is synced on the loader's disk before it is sent, so a commit costs two syncs in a row. Sending both at once would
save one, but the loader's disk would no longer hold every record that a node has of the running term.

Not tried: a log of many gigabytes, and holders on separate machines.
