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

MEASURED
