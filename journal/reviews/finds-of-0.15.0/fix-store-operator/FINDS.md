# Finds: the fixes to the store and the operator's tools (0.15.0, 74569bf2 to 4ee68dcc)

Run the scripts with the checkout's `.venv/bin/python`, and `RINGSERVE` set.

## 1. An old disk or backup from before the conversion overwrites all three sound holders (new; 0.14.0 is right)

`old-disk-outranks-the-holders.py` (`--backup` for the backup; needs `RINGSERVE_0_10` and `RINGSERVE_0_14`)

- **Kind:** lost confirmed data. **It takes:** a cluster that ever ran `recover` under 0.10.0 or earlier, and that 0.11.0 to 0.14.0 converted.
  Then one ordinary fault: the loader's disk goes back to before the conversion, or the backup that the upgrade guide asks for is restored.
- **Promise:** store.md, "an old, empty or damaged disk needs nothing from you"; commands.md, a restored backup "catches up from any later copy".
- **Seen** with the disk and with the backup: the loader converts the old store again, and within seconds overwrites the three running holders' copies with it. It then halts on their marks. The
  later log is on no disk any more. `recover --yes` refuses; after `--plan`, `history` lacks the later generation, and a confirmed key answers another prompt.
  The control (no early `recover`) passes, and so does 0.14.0 with the trigger.
- **Cause:** d8ba3183. `migrate/store.py`, `_create_log`, begins the new log in `era = recovered_at(old)`, a Unix time. But a log that an earlier release converted from that very store
  is in era 1 or so, and loses every comparison. The new log names only the loader, so `Start` awaits nobody, and `Lead._hear` takes the holders for aliens. The fix cannot tell
  "recovered since that log was made" from "recovered before it".
- **Fix:** let a holder's log lose only if its `upgrade` stream's `history.recovered_at` is earlier than the old store's, as `_settle` does for the own log. Or choose no holder while a node's mark is lacking, and keep an alien copy aside.
- **Elsewhere:** from reading, PostgreSQL's pre-upgrade dump takes the same path. Nodes' `_set_later_state_aside` is not involved.

## 2. A damaged backup makes the loader set PostgreSQL's sound log aside as damaged (new; 0.14.0 ignored the backup)

`damaged-backup-condemns-postgres.py`

- **Kind:** the last sound log is taken out of use, and the manual says to delete it. **It takes:** the holders' copies lost, an older but sound database, and a later backup with one flipped bit.
- **Promise:** commands.md (the backup replaces the database's log only as a whole); the loader's own advice, "to go on without it, remove backup.json".
- **Seen,** 2 of 2, control passed: "the log in the database is damaged: record 5 fails its checksum; it is moved to the tables log_extent_damaged_16384 ...", though that record is the backup's.
  After the advice is followed, `recover` offers "nothing is loaded", and only `--plan` is left, which drops journal, keys and ledger. The loader also logs a move to `log_extent_damaged_0` four times a second.
- **Cause:** d8ba3183 with d824407e. `log/restore.py`, `_take_if_later`, calls `backup.page` inside `own.transaction`. `Copy.transaction` takes any `DamagedError` that passes through it for its own, and `mend` then renames the tables.
- **Fix:** let a `DamagedError` name its copy; or verify the whole backup first, outside `own.transaction`.

## 3. `recover --yes` still takes an amendment of standbys back in silence (the fix fbc08c7a is incomplete; 0.14.0 lists no changes at all)

`recover-drops-an-amendment-in-silence.py`

- **Kind:** other promise. **It takes:** `load --amend` that changes a ring's `standby`, and then a recovery from an earlier backup.
- **Promise:** store.md, Recover, step 5: "If the nodes remember ... an amendment ... that the log lacks, it lists those ... `--yes` refuses unless you add `--take-back`".
- **Seen,** 2 of 2, control (an amended limit) refused: exit 0 with nothing listed, and `standby = ["h4"]` is `["h3"]` again. If h3 was switched off, the ring has no standby.
- **Cause:** `lost_changes._of_load` compares the plans with `rings=()`, and rings only by name. The nodes do have the higher `revision` and the new standbys.
- **Fix:** compare each remembered ring's `standby`; and list a higher revision that nothing else explains as "was amended".

## 4. A lost write passes the caches' page checksums, and a key gets a second answer (d824407e is incomplete; 0.14.0 has no checksums)

`lost-write-loses-a-key.py`

- **Kind:** second answer and bill. **It takes:** one page of `idempotency.sqlite` with its earlier content: a disk that drops a write, or a state folder copied while the loader ran. That is rarer than a flipped bit.
- **Promise:** formats.md, "Every read of these files is verified"; store.md, an old or damaged disk "needs nothing from you". The log and its three copies are sound.
- **Seen,** 2 of 2, control passed: a resend is answered by generation 2 in place of a 410, 120 keys are billed as 121 or more, and `status` has no problem.
- **The ledger too,** `lost-write-shrinks-the-bill.py`, 2 of 2, control passed: with an earlier page of `usage_totals`, `usage --by tenant` falls from 6 completed requests to 3, with no problem. An export that details still cover stayed right.
- **Cause:** `cksumvfs` sums a page's own bytes only, so any earlier version of a page is valid.
- **Fix:** keep a count and an XOR of the keys in `applied`, and compare them at the start and in the hourly check; or state the limit.

## 5. A passing read error on a shared disk sets every sound copy of the log aside (0.14.0 has it too, and its holders delete theirs)

`read-error-condemns-every-copy.py` (strace)

- **Kind:** the whole store is out of use, and the advice leads to its loss. **It takes:** nodes on one disk or one storage system (as with `up`), whose reads give EIO for some seconds while they start. No byte changes.
- **Promise:** store.md, a damaged disk "needs nothing from you"; B3 and B4.
- **Seen,** 2 of 2, and once on 0.14.0, control passed: the loader and all three holders move their files to `log.damaged`. Those pass `integrity_check`, with all 813 rows. Once reads work, nothing serves, `status` says "no node has
  shown a copy ... `recover` if every copy is destroyed", and `recover` offers "nothing is loaded". Nothing mentions the files, and after a recovery the holders delete theirs.
- **Cause:** SQLite reports an EIO from `pread` inside a statement as `SQLITE_CORRUPT` (through `SQLITE_IOERR_CORRUPTFS`), and `Copy` sets the file aside at the first such error. A file that was set aside is never tried again.
- **Fix:** before setting a file aside, read it through with plain `read` and verify it again: EIO is then a `StoreError`. While no copy is in reach, name any `log.damaged` in `status` and `recover`.

## What held

- **Five soaks** (`soak.py`; 9,159 keyed requests; SQLite, PostgreSQL, etcd). Three had flipped bits, zeroed sectors and cuts in logs, caches and holders' copies, with kills,
  restored backups, rotations with `revoke`, other readers of the caches, and loaders going to 0.14.0 and back. Two had full, frozen and dead ext4 disks, and no sound file was called damaged.
  No sampled key was lost, and every bill was exact. Three earlier runs stopped on my checker's own error: it took `versions_differ` for a problem.
- Changed and deleted rows in PostgreSQL, with two loaders: the tables were set aside and refilled. `backup` refused the damaged log.
- `recover` and `--take-back` of a promotion, on PostgreSQL and etcd, with the backup on a loader that started later.
- `revoke` with a folder for each node, also if the third step and the revocation arrive together: nodes' memories were still believed after every copy was lost.

## Leads

- After `--take-back` of a promotion whose base is retired, requests get 503 (`no_ring`) until `promote` is repeated (seen twice). The offer does not warn of that outage.
- A cache that is cut in mid-page skips the checksum (a short read). `CacheFile` alone then missed up to 21 of 120 keys, but the real loader gave no wrong answer in three tries.
- From reading: `deploy upgrade` now runs the installer on nodes that have the release already, with no drain. With changed settings that restarts agents.
- From reading: a holder keeps `log.damaged` until it is refilled, so one that is replaced, or lacks room for a second copy, keeps it for ever.
- From reading: setting tables aside needs their owner, which a second role after a leak may not be. `check_new_url` only reads, so it passes a URL that cannot write.
- From reading: every upgrade from 0.14.0 rebuilds the table of keys, and keyed requests wait for that. I did not measure it with a day of keys.
- Not tried: the installers on the real system, long or killed conversions, backups on a tight disk, damage inside etcd's members.
