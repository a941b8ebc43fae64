# A read gives verified data or one error

Testers flipped single bits in a loader's files, and lost a load, a key and part of a bill. Each time, damage had passed for "no such row".
So a read now gives verified data or `DamagedError`, and the file's owner makes it again from a verified copy.

## The log

Every release must be able to write the log, so its format could not change. It already held its proof: each record names the last record of each stream before it.
`Copy.page` checks those links, and proves a stream's end by the log's last record. A holder cannot read its records, so it compares its table with its index,
and the loader checks the links of whatever it fetches.

Each of 4,000 copies got one flipped bit, zeroed sector or truncation, half of them aimed at headers, and was read in 11 ways. 16,789 reads were refused, and none was wrong.

## The two caches

| Option | Result |
|---|---|
| Checksums of rows | They cannot show a missing row |
| `PRAGMA integrity_check` | A reviewer found that it passed 698 of 746 tables that answered wrongly |
| SQLite's `cksumvfs`, with a write-ahead log | It does not cover that log. A byte that was changed there was read back, and then got a valid checksum at the checkpoint |
| `cksumvfs`, with a rollback journal | It passed 8,000 damaged tables, and was the first fix. A tester then put one page's earlier version back, and a key got a second answer |
| A count and an XOR of the keys | Not built. It needs a scan of the whole table before the first answer, and another design for the ledger |
| **Checksums in a second file, with a rollback journal** | It passed 2,000 damaged tables, and every lost write. It is 130 lines on APSW, and needs no scan |

The second file needs no recovery of its own, since SQLite rolls a crash back through the same layer.
A wrong guess was that SQLite reads only pages that it has written. With a cache of ten pages, 12 of 60 random workloads raised a false alarm, on pages that one
transaction had taken and freed. So a blank page with no checksum is sound.

A second wrong guess was that APSW's own file methods release the interpreter's lock. They do not: with each sync delayed by 0.1 s, another thread stood still for 0.22 s.
So the layer reads, writes and syncs with `os`, and gathers neighbouring writes.

A rollback journal syncs four times for each commit. So the table of keys keeps one transaction open, and commits every 10 s or 8,192 keys. The log has the rest.

A crash in mid-commit together with damage to the journal could still leave a wrong file with valid checksums.
Rebuilding after every crash in mid-commit would end it, but a large ledger would then often take minutes after a kill. So the journal [has a synced checksum](../bugs/store/damaged-rollback-journal.md) too.

## On real processes

A sweep damaged one file at a time, of a running, killed or stopped node, and compared a final export, old keys and `history` each time.
All rounds answered as before with no operator: 25 on the default store, 16 on etcd and 11 on PostgreSQL, whose own files were not damaged. Four copies were set aside,
caches were rebuilt 18 times, and one member joined anew. The first 25 ran with `cksumvfs`.

A log of 2 GiB was run once, on four busy cores. A restart took 0.04 s, a whole check 12 s without its pauses, and copying it to an empty loader 104 s.
That showed that `unload` waited for the copy, so a start of over 10 s now counts as an [outage](giving-way.md).
