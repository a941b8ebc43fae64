# Converting an old store to the log

## The problem

0.10.0 could tell that its store was an old copy only from the marks on its nodes, and could get lost keys back only from their
logs. Both mechanisms have gone from the live code. But the upgrade is just when people copy, dump and restore stores, so the
first leader must still apply them.

## Where the old check runs

| Option | Outcome |
|---|---|
| Hear the nodes first, and convert afterwards | Rejected. With no journal there is no `status`, `unload` or `forget`, so one dead node would block a copied store for good |
| Keep old marks in `Join` and in the loader's core | Rejected. The old counts and terms would stay in live code for ever |
| Convert at once, hold the core, and hear the nodes on a link of their own | Chosen. The core gains only `held`, `halt` and `skip_numbers`. The old history is a record of the log, so any loader can go on with the check |

Old marks are taken with no signature, for one day. That drops the votes of 0.10.0, and the need for keys that rotations have
ended. The cost is that a stolen node's credential can halt changes during that day. A host's copies of keys still need the
loader's signature.

## The order

Keys and usage are appended first, then the old store is fenced, and the journal comes last, as one record. A log with no
journal is converted again. Fencing first would have been simpler, but a conversion that met damage would then leave a store
that neither release could open. The old store's locks are held throughout, so an old loader commits nothing meanwhile.

Converting 1.5 million keys took 11 s on a busy machine.

## What failed

- A kill while the log was being created left an empty file. The next loader's reader held its lock, and the creation then
  failed for ever. The test that dies at every write found it.
- `pg_class.relhasindex` stays true after an index is dropped, so the check for a half-restored dump now reads `pg_index`.
- Nodes of 0.7.0 and earlier have seals that no loader reads any more. After a lost store their tombstones counted as unsigned,
  and they were turned away for good. Each tombstone has its own signature, which is now believed with no seal.
- I expected a disk from before the upgrade to outrank the real log, since it is converted again and can lead many terms
  alone. It does not, because the real log's era rose when it got its first holders.

Two readers could not become conversions, and stay beside the code that calls them: `backends/earlier_pins.py`, since a saved
generation keeps its pin, and `usage/earlier_records.py`.
