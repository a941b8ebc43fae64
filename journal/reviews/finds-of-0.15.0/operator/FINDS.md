# Finds: the operator's tools (0.15.0, 831fed63)

Run the scripts with the checkout's `.venv/bin/python`, and `RINGSERVE` set. `PORTS=28000-28999` confines their ports.

## 1. `backup` exits 0 with a corrupt file if the loader's disk is tight

`backup-on-a-tight-disk-is-corrupt.py` (root, for a private tmpfs)

- **Kind:** lost data. **It takes:** a loader's disk with little room, on any store. No other fault until the restore.
- **Promise:** S10. "The loader needs room for a second copy" allows a refusal, not a bad backup. It also happens with room for 200 copies.
- **Seen,** 2 of 2, control passed, and 22 times in a sweep: `backup` prints "Copied backup.json, log.sqlite", exits 0, and
  `status` has no problem. The file is "database disk image is malformed"; restored, no loader starts, and journal, keys and
  ledger are gone. With a 28 KB log every run with 2.1 to 8 MiB free was corrupt; with a 2 MB log, every run with 2.5 to
  12 MiB free (less fails properly). `disk_full` is just when an operator takes a backup.
- **Cause:** `log/reader.py`, `back_up`, writes the copy in WAL mode, and relies on `put_away` -> `Database.close` to
  checkpoint it. SQLite's close ignores a failed checkpoint and leaves `log.sqlite-wal`; `loader/journal/backup.py` sends only
  `log.sqlite`. The scratch `Copy` also makes its own 8 MiB `log.reserve`, whose `refill` takes all the free room after each
  commit, and which is deleted only after the close.
- **Fix:** no reserve or WAL for the scratch copy (or an explicit `wal_checkpoint(TRUNCATE)` whose result is checked, and no
  `-wal` left). Have `cli/backup.py` read the file through, and compare its last index with the loader's, before it names the folder.
- **Elsewhere:** any I/O error in that last checkpoint does the same.

## 2. Restoring a later backup after `recover` erases final bills from every copy of the log, or hangs the loader

`later-backup-after-recover-erases-bills.py` (`--hang` for the second form)

- **Kind:** lost confirmed data, and a wrong bill marked complete. **It takes:** a `recover` from an earlier log (Monday's backup, or a
  lagging holder), and then the manual's restore of a backup from the history that was given up (Tuesday's turns up). All three holders are sound and running.
- **Promise:** S10 ("restored, it catches up from any later copy"), S9 (no confirmed record is lost to one old disk), U7.
- **Seen,** 2 of 2 for each form, control passed: the final export `default,38,0,28,0,20,10,0,0,true` becomes
  `#5159d30dbdd84c7f,20,0,16,0,8,4,0,0,true`, with `--require-complete` and no problem in `status`. All usage from before Monday's backup is gone,
  with the tenant's name. Emptying the loader's disk gives the same, so the holders have deleted it too.
  If Monday's backup ends with a usage record, the loader instead never starts, logs nothing, and answers no command.
- **Cause:** `log/start.py`, `_catch_up`, keeps the shared prefix of the own copy unless its `witness` shows that it "may have dropped records
  that the source's log has not released". A backup has no witness (`Copy.add_confirmed` writes none), so `best.has` is true. Its
  `floors` are kept (`capped(last, kept.floors, ...)`), and `Lead` hands them to the holders, which trim. In the second form the record at `shared`
  was released, and `Fetch(shared - 1)` is repeated for ever.
- **Fix:** use `max(witness, the position at extent.confirmed)` in that test, since existing backups have none; or take `shared = 0` whenever an own floor is above the source's.
- **Elsewhere:** a loader's copy under etcd has no witness either, and can become a lone store's. The keys' floor travels the same way. The ledger
  is rebuilt without complaint from a stream that lacks rows.

## 3. With a slip in `url_file`, the installers stop every loader, one by one, and all exit 0

`installers-stop-every-loader-and-succeed.py` (root; `--typo` for a mistyped user in place of a byte order mark)

- **Kind:** outage of all loaders (no failover, no `unload`, 503 for keys). **It takes:** changing PostgreSQL's credentials, as "After a leak" says, with a typo, or in an editor that writes a byte order mark.
- **Promise:** O8; the guide's `|| break`, and R3's "stops at the first node not healthy", rest on the installer's exit status.
- **Seen,** 2 of 2 in each form, control passed: `deploy write` takes the file. Each loader's installer restarts a sound loader, which then crashes in a loop or cannot log in,
  prints "waits for its journal. For a new cluster, run `ringserve deploy init` here", and exits 0. The service is recorded as running.
- **Cause:** `deploy/install.py`, `Systemd.start`, skips `_await_listening` if `journal.is_absent`, which is true after any `RingserveError`.
  `deploy/upgrade.py` has no other check of a standby loader. `store_url.read` alone of the operator's files keeps a byte order mark (and blames the password), and `deploy write` never parses `url_file`.
- **Fix:** always await listening; excuse an unreachable store only on a machine's first installation; parse the URL in `deploy write`, as `utf-8-sig`.

## 4. Once each host of a ring has been maintained, one lost gateway fails every load and rollback for a day

`maintained-ring-cannot-complete-a-load.py`

- **Kind:** other promise; a release pipeline is down for 24 hours. **It takes:** the runbook's "Maintain a host" on each host of a ring within one generation
  (one `replace` or takeover, if the ring has one host; or a new port for each agent), and one lost gateway. No host is lost.
- **Promise:** G2 and commands.md allow this only "if a gateway and all hosts of an old ring are unreachable", and say that it blocks no later load. K34 also needs the whole ring lost.
- **Seen,** 2 of 2, control passed: with h1, h2 and h7 all connected and gw2 forgotten, `load` exits 1: "generation 1 ring east placement 4 is retired but may still
  answer: it needs word from gateway gw2". So do the next load and `rollback`, still for generation 1. The weights do serve. `status` has no problem, and no command ends it.
- **Cause:** `journal/state.py`, `_place`, adds each arriving host to `ring.newcomers` for ever, and `retirement.witnesses` leaves those out. They are never cleared, though each
  earlier placement was confirmed stopped by all its hosts (`StagesGone`), or every gateway had heard of the move. `outlook._complete` then holds every later load of the model.
- **Fix:** clear `newcomers` once the earlier placements are silenced: all gateways have the move, or the hosts that left have confirmed.

## What held

- **Five soaks** (`soak.py`; SQLite, PostgreSQL, etcd), with two operators at once: loads, canaries, `replace`, `drain`, `forget`, rotations, backups, restored or
  emptied loaders, exports, and nodes of 0.14.0. Three had kills and pauses. Only the last two really interrupted commands (16 times). Of 3,927 requests, none got a wrong token,
  every completed one had its exact bill, and no export changed. Requests failed only at a stopped or killed gateway.
- **26 recoveries** under load from backups taken in mid-change (`recover-fuzz.py`): stages kept their processes, or `recover` refused and `--plan` worked.
- **A trimmed ledger** (13,442 requests, `--keep 1000`): the hour's export and the totals survived four restores, three recoveries, a move to etcd, three failovers and etcd's loss.
- Moves from SQLite to etcd, back, and on to PostgreSQL. Renamed nodes, and agents that changed or swapped ports.
- Rotation with nodes a step apart while weights were fetched. Nodes that missed two steps lost every link, and returned with a new folder.
- Loads, canaries and rollbacks beside a drained ring that was switched off. The runbook's maintenance and CI job.
- After `kill -9` of every node, no child outlived 70 s, and the restart cleared `/dev/shm`. 61 variants of the hosts' table had no silent misread. Reports to a full disk exit 1.

## Leads

- Ctrl-C late in `credentials rotate` takes the step and prints nothing, so running it again takes the next (2 of 2, `lead-repeated-rotation.py`). No request failed, since
  open links stayed; a node that restarts meanwhile should be cut off, but I did not try that.
- A loader that is killed in a backup keeps `backing-up/`, up to a whole copy of the log, until the next backup (seen once).
- From reading only: `recover`'s consent (`_has_given_up`) is only in memory, so a loader killed between the new era and its first commit may resume a backup with no halt, gap or doubt about keys.
- From reading only: `hand_over` passes on no `forget`, which stays in a standby's `pending.json` and is applied whenever that loader next leads.
- From reading only: `deploy upgrade`'s first pass (`--only none`) stops any role that was removed from a remaining machine, with no drain.
- Not tried: `deploy upgrade` itself, variants of keys files and plans, cut links, real models.
