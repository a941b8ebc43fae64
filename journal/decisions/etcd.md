# The replicated store on etcd

## Problem

The store was three PostgreSQL servers under Patroni, with eight modules of guards round it ([the earlier entry](replicated-store.md)).
It could still lose confirmed commits in two known ways, and stay without a primary in two more. A failover took 22 to 27 s, because
Patroni's lock cannot last under 20 s. The aims were no loss to one old or empty disk, the next commit within 5 s, and a p99 gap of 15 s
when a host is lost too.

## Options

The first six rows were measured on prototypes, with etcd 3.4.23 and no TLS, before this was built.

| Option | Result | Verdict |
|---|---|---|
| Plain etcd | One old disk beside a paused member lost 16 to 240 confirmed commits, in 5 runs of 5 | No |
| dqlite | An old disk lost 200 commits of 200, in 3 runs of 3 | The same hole |
| The loader writes two of three SQLite files | 0.3 ms a commit | Every election and repair would be our own consensus |
| An etcd entry for each idempotency key | 23 GB a day, where etcd advises 8 | No |
| A day of packed keys in etcd | The default quota filled at 29 million, and refused every write | No |
| etcd under a start rule, with only the log's tail in it | No loss in any scene | Chosen |

## The start rule

`log/etcd/start_rule.py` states it. A spin model of three Raft members, of which one goes back to any earlier disk at will, found a loss
in each of six weaker rules: starting at once, starting whenever the other two do not both run (as 0.10.0 did), a read in place of the write,
starting all three, one sweep, and no raised term. What was built differs from the prototype in four ways.

**Any partner.** The prototype started the two best logs. If the second's etcd cannot run, that loops for ever. The member with the latest log votes
for no lesser one, so any partner is safe, and attempts now go through all safe pairs. With that change the model has no loss in 24 million states (4 terms, 2 entries).

**Reading a stopped member.** A cold start needs each log's last term and index, and must raise one term.

| Way | Why not |
|---|---|
| Run etcd with no network, and read its log lines (the prototype) | The wording is no interface, and it needs user namespaces |
| Ask a lone etcd for its status | It serves no client until it has a quorum, and it reports only the commit index |
| `--force-new-cluster` on the best member | It drops entries past the commit index, which is not synced |
| Read the write-ahead log, and append one record | Chosen. The format is the same in every etcd 3 |

The reader checks each record's CRC, which is why `google-crc32c` is a dependency. A torn record that counted would make a log look longer than it is,
and could hide the only copy of a commit. It also syncs the file, since a killed etcd leaves records that a power loss could still take.

**A new store gets a random token,** so a disk of an earlier store never has a listed id. A warm start compares the folder's id with the member list, and need not wait for etcd to fail.

**Two members that run and commit nothing for 30 s start cold.** A cold start is always safe, so this one timer covers a hung etcd and a stale member list alike.

The price is that a blackout waits for all three machines, or for `store start --without`. That declaration is not stored, since it would go back with a disk.

## The loaders

- **No append counts before etcd confirms it.** The lone store lets moves go on from the loader's disk. Here a leader that hears no quorum may have been replaced.
  It ends its term after 3 s, and one loader then takes a turn that commits nothing, so that `unload` works. That loader may be the one that is cut off,
  so it takes commands only once a node has joined it, and it rests for 3 s in every 33.
- **Trimming uses the reports of 5 s ago.** With the newest, the slower standby would be behind the tail at every trim, and copy from a peer.
- **The leader compacts etcd at each trim.** etcd's own compaction keeps at least a minute, which in an upgrade can be gigabytes of trimmed commits.
- **Copies go over the loaders' own links.** Passing pages through etcd would have needed no link, but would write a day's keys to three more disks.

Wrong guess: a loader that is ahead of etcd was meant to be enough to show that all of etcd's disks had gone back. In a test, a loader that had lagged agreed with
the old head, led, and left the one with the last commit as a standby. A loader that has seen no leader now first asks its peers.

## Upgrading from Patroni

The members keep their etcd folders. The three PostgreSQL folders are copied, each copy replays its log as a standby, and the latest timeline with the longest log is
promoted. Reading through the old primary would have needed both releases running at once, on the same ports. `pg_controldata` alone shows only the last checkpoint.

## Measured

All with TLS and etcd 3.4.23 unless stated, on a shared machine whose cores were over 95% busy. No quiet run was made.

Seconds from the fault until `ringserve load` said that the load was saved. Patroni took 22 to 27.

| Fault | On loopback, idle (`bench/store_failover.py`) | In network namespaces, under chat and keyed requests, one run each |
|---|---|---|
| The leading loader and etcd's leader die | 2.9, 2.9, 3.0, 2.9, 3.0 | 3.6, also with empty or old disks |
| They hang | 3.0, 3.0, 3.8, 3.1, 3.2 | 4.3 |
| They are cut off | | 3.6 |
| Any of those faults of etcd's leader alone | | 1.0 to 1.4 |
| All members are killed and restarted, also with one old disk | | 1.1, 1.5 |

**A host that is lost with both misses the aim of 15 s here.** `bench fault --fault lose-control-plane --link 10` gave these. No stream was lost.
0.8.0 had 36.4 to 38.0 s, on eight quiet cores.

| Run | Cores that the cluster got | The move began, s | It ended, s | p99 of the longest gap, s |
|---|---|---|---|---|
| Seed 1, the default window | 3.0 | 5.7 | 8.1 | 20.7 |
| Seed 1, `--window 30` | 2.6 | 5.8 | 8.2 | 16.7 |
| Seed 2, `--window 30` | 2.6 | 5.4 | 7.7 | 19.5 |
| Seed 3, `--window 30` | 2.5 | 6.6 | 9.0 | 17.3 |
| Control: `lose-host`, seed 2, `--window 30` | 3.1 | 0.9 | 3.3 | 15.0 |

So losing the control plane adds 4.5 to 5.7 s: about 3 for the takeover, and 2 for which a new leader listens for the lost host. The rest is the ring's own
recovery, which took 9.3 to 12.7 s on quiet cores for 0.8.0. The sum would be 14 to 18 s there, so meeting the aim probably needs a shorter listen too.

| Other checks | Result |
|---|---|
| [Random kills, pauses and bad disks](../experiments/etcd_storm.py), 4 minutes each on etcd 3.4.23 and 3.5.16 | 58 old or empty disks, 3,522 commits, none lost. All members were back within 3.7 s |
| A commit of 300 bytes, synced on etcd and on the loader | 6.5 ms, p99 12.6 |
| Both standbys stopped, and 20 MiB records appended | Refused after 1,060 MiB, at 11 MiB/s. etcd's files had 1,121 MiB, and a journal record then took 26 ms |
| A standby returned | It synced that tail in 46 s, and the other copied it from a peer in 12 s. etcd's files then shrank to under 1 MiB |
| `up --replicated` folders written by 0.8.0 and 0.10.0 | They served after 9 s, with the same history and 10 exports each, byte for byte |

Not tried: etcd 3.6 or later, a member's stalled disk, delay between members, and the installers' upgrade under systemd.
