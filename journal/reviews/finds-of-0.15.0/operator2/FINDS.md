# Finds: recovery and damaged disks (0.15.0, 668cb575)

Run the scripts as root, with the checkout's `.venv/bin/python` and `RINGSERVE` set, and with etcd on the `PATH`. Paths are under `src/ringserve/`.
Finds 1 to 3 and 7 have one root: the operator agrees to go on from one log, and the loader takes that as leave to go on from any.

## 1. `recover` erases the last copy of the log if its node restarts (0.14.0 has it too)

`recover-erases-the-last-copy.py` (`--backup`, `--pause`)

- **Kind:** the whole journal, keys and ledger are lost, with no file set aside. **Promise:** S11, and store.md: `recover` goes on from the log that it shows.
- **Steps:** on the default store, the loader and two holders are lost. `recover --yes` shows the third holder's log. While the loader copies it, that node crashes, and is back 3 s later.
- **Seen,** 2 of 2, and 1 of 1 with `--backup`; the control passes: the loader begins a new era from an empty log, and overwrites the survivor's copy (45 records of keys become 1).
  `recover` exits with 1, and says "the loads to keep have changed", and then "nothing was changed". With a backup it says that the copies on that node "are not given up", after they have been.
  A pause of 8 s is survived. The window is the whole copy, so it grows with the log.
- **Cause:** `log/start.py`, `Start.step`. With `gives_up`, it picks `source` anew at each step, down to none. `recovery.check` looks only before the consent and after the new era.
- **Fix:** let the consent carry the rank of the log that was offered. If no log of that rank is in reach, withdraw it and wait. Also have a holder set an alien copy aside before it is overwritten.

## 2. On etcd, `recover` drops the log that it offered if that loader is slow for a moment (0.14.0 has it too)

`recover-on-etcd-drops-the-log-it-offered.py` (`--backup`)

- **Kind:** the only whole log is taken out of use, under a name that the manual says may be deleted. **Promise:** S11 and S21.
- **Steps:** two control machines are lost, and the guide's "Recovering" is followed. The loader that has the log pauses for 2.5 s as the operator answers yes.
- **Seen,** 2 of 2 in each form; the control passes: the new era begins from the other loader's empty disk or old backup, and the survivor moves its log to `log.damaged`.
  With a backup, `recover` exits with 0, and the later keys are gone. With none, "nothing is loaded", and only `--plan` is left.
- **Cause:** `log/etcd/store.py`, `_recover`, and `follower.take_latest` ask the other loaders again, for `GREET_S` (1 s), and take whatever answers. The guard in `recovery.check` covers only holders.
  The offer's "Not in contact" never names a loader.
- **Fix:** as in find 1. Name absent loaders in the offer.

## 3. A loader keeps the consent of an earlier `recover`, and later overwrites three sound holders (0.14.0 has it too)

`stale-consent-overwrites-the-holders.py` (`--sound`, `--forget`)

- **Kind:** lost confirmed keys, at any later time. **Promise:** S5 and S9.
- **Steps:** on PostgreSQL, the loader that `recover` reaches pauses for 4 s, and the other takes over. All is well. Later the database fails over to a replica that lags, and the first loader leads.
- **Seen,** 3 of 3; the control, which restarts that loader in between, passes: it begins a new era before any holder has dialled, overwrites all three, and halts. All 8 later keys are gone.
  With a sound database it loses nothing, but still halts until `recover`.
  With `forget` of the destroyed holders in place of `recover`, the same is lost: 4 of 4 if that loader is the first one listed, and 0 of 1 if it is the second. That control passes too.
- **Cause:** `log/lone.py`. Only `_publish` clears `_gives_up`, so it outlives `end` and `resign`. `EtcdStore.resign` does clear its own. `Peers.forgotten` outlives a turn too.
- **Fix:** clear both once the turn has passed to another loader.

## 4. A backup serves with no halt if another loader leads, and keys get second answers

`forget-resumes-a-backup-in-silence.py` (PostgreSQL) and `cut-recovery-resumes-a-backup-in-silence.py` (etcd; 0.14.0 has that too)

- **Kind:** second answers and bills. **Promise:** S10 ("or else waits until you recover"), S12 and U10.
- **Steps:** every machine is lost, so no node has a mark, and a backup is restored on one loader. Then either:
  - On PostgreSQL, with no further fault, the other loader has the turn. The operator does what `status` says, and forgets the three holders.
  - On etcd, the recovering loader's disk is slow during `recover`, so another loader takes over.
- **Seen,** 2 of 2 and 3 of 3; both controls pass: there is no halt, no doubt about keys, and no gap for the store. `status` has no problem, and `recover` says that there is nothing to recover.
  Keys that were confirmed after the backup answer another prompt with 200. In the controls they get 503. The nodes' own gaps do show.
- **Cause:** `loader/shell.py`, `_lead`. It has `writer.lost`, but halts only with `_has_given_up` or a `backup.json`, and both belong to one loader.
- **Fix:** keep both facts in the log. For example, let a backup's extent say that it is one, and let the era's first record say that an operator gave up.

## 5. One damaged member keeps etcd down after a blackout (0.14.0 has it too)

`damaged-member-keeps-etcd-down.py` (`--first`)

- **Kind:** the store is down until an operator acts. **Promise:** replicated-store.md, a damaged disk "catches up by itself", and S3.
- **Steps:** the members go down within a second. The last one, etcd's leader, has one more entry than the others, and its `snap/db` is damaged.
- **Seen,** 2 of 2: no quorum after 120 s, with two sound members. `status` says "start its members", and `store start --without` refuses, since that member "answers, so the store starts by itself".
  With no damage, or with the same damage on another member, the store is back in 3 s.
- **Cause:** `log/etcd/start_rule.py`, `choose`. Only a member with the latest entry may be first, and a cold start never takes an etcd that keeps failing for a lost disk.
- **Fix:** after a few failed starts, count that member as empty, or rebuild its database from its log. At the least, name it in `status`, and let `--without` take it.

## 6. A bad sector in a cache, or in the log's first page, is never mended (new for the table of keys; 0.14.0 rebuilds it in 10 s)

`bad-sector-in-a-cache-is-never-mended.py` (also `usage.sqlite 1` and `log.sqlite 0`)

- **Kind:** an outage until an operator deletes the file. **Promise:** formats.md, "A file whose reads fail counts as damaged after a minute", and S24.
- **Seen,** 2 of 2 for the keys, 1 of 1 for the ledger and 2 of 2 for the log, after 150 s: every keyed request gets 503; or the ledger is down; or no loader leads, beside three sound holders.
  A flipped bit in the table of keys or in the log's first page is mended in 10 s.
- **Cause:** `system/sql_sums.py` reads with `pread`, whose `OSError` `CacheFile._is_damage` never counts. `Copy._is_damage` takes its second look only after `SQLITE_CORRUPT`, and a failed open gives `SQLITE_IOERR`.
- **Fix:** treat `EIO` from a cache as damage at once, since a cache can be built again. Give `SQLITE_IOERR_READ` the second look too.

## 7. After a rotation, `recover` prefers a restored backup to a running holder's later log (0.14.0 has it too)

`rotation-condemns-a-later-copy.py` (`--sound`)

- **Kind:** lost confirmed keys, with exit status 0 and no file set aside. **Promise:** S11.
- **Steps:** the loader and two holders are lost. The credentials are rotated before the loader is rebuilt, a backup is restored, and `recover --yes` is run. The third holder runs throughout, with 0.4 s a sync.
- **Seen,** 2 of 2; the control, with no rotation, passes: all 20 later keys are gone. With 50 ms a sync it passed once, and so it did with three sound holders and no `recover`.
- **Cause:** `Start.step` has the own disk promise a term, which seals the backup under the present key. If that write ends before the holder's, `Peers.doubt` and `Seals.has_outlived` take the holder's later log for a forgery.
- **Fix:** a bare promise must not count as the own copy having moved on. Decide that once, when the start begins.

## What held

- **The guide and the runbook,** on scratch machines under keyed load (`walk.py`; the default store and etcd; 4 runs, 21,878 requests). They had 36 runs of `deploy upgrade` between 0.14.0 and 0.15.0,
  of which 14 were interrupted, with 7 installers killed. Two runs also had a rotation, a replaced control machine, the loss of every machine, and a restore. No sampled key, bill or export changed.
  The machines have a stand-in for systemd, ssh and pip, and no balancer. The kills of `credentials rotate` came at random times, and I did not check that any fell inside a step.
- **18 recoveries on etcd under load** (`recoveries.py`; 5,383 requests): emptied members, members put back, two machines lost, and a backup; with `--yes` and `--plan`. Each first `recover` got a kill after 0.5 to 4 s, and was run again.
  Every total was exact, and no earlier export changed.
- **45 damaged files** (`damage.py`; 8,382 keys): flipped bits, zeroed sectors, cuts, lost writes and old versions, in the log, holders' copies, both caches and the files beside them, and etcd's database and log. The cluster was well again within about 20 s each time.
- **53 sick disks** (`damage.py --sick`; 5,227 keys): full, frozen and without power, on loaders and members, also all at once. No sampled key was lost, and both bills were exact.

## Leads

- From reading: store.md's step 1 of "Recover" says to restore a backup if you have one, and a restore deletes `*.sqlite*`. If only the holders are lost, that deletes the latest log. Say "only if the loader's disk is lost".
- From reading: if the last copy has one damaged row, its holder sets it aside during `recover`, the loader goes on from nothing as in find 1, and the refill then deletes `log.damaged`.
- From reading: after find 7's rotation, holders whose promise comes after the loader's own stay distrusted, even across restarts. Two such sound holders would be awaited for ever.
- From reading: on PostgreSQL, `backup.json` stays on a loader that never leads, so a database that is emptied months later gets that backup.
- From reading: a full disk on etcd's latest member after a blackout should act as find 5 does.
- Earlier leads that I did not run: a stale `forget` in a standby's `pending.json`, `recover` on a former primary, a role that `deploy upgrade` removes, and a rotation step that is taken twice.
- Not tried: `deploy upgrade` on PostgreSQL, a log of gigabytes, and real models.
