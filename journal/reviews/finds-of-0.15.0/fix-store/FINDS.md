# Finds: the store's fixes b71e58cf, 7b9b82b0 and 05e8d439 (0.15.0, 5c2a1216)

Run the scripts as root, with the checkout's `.venv/bin/python`, with `RINGSERVE` and `RINGSERVE_OLD` set, and with etcd on the `PATH`. Paths are under `src/ringserve/`.

## 1. A backup on PostgreSQL still serves with no halt if `forget` is cut short

`cut-forget-resumes-a-backup-in-silence.py`

- **Kind:** second answers to keys. **Promise:** S10 and S12.
- **Steps:** every machine is lost, and a backup is restored on one of two loaders. The operator forgets the holders, as `status` says. That loader crashes while it fills the new holders, and the other takes over.
- **Seen,** 2 of 2; the control passes: no halt, no problem in `status`, and no gap for the store. All 5 keys that came after the backup answer another prompt with 200. I did not run 0.14.0, which ignores such a backup.
- **Cause:** `log/postgres.py`, `start`. It sets `is_of_backup` only if this very start has given up copies, and looks only at the term just before it, which is now the one that was cut. The era is even, so `_lead` does not halt.
- **Fix:** decide it in `loader/shell.py`, after `eras_after`. Ask whether any term from the journal's last record on is in `log_restored`.

## 2. `forget` can go on from a backup, and erase the later log that it had in reach (0.14.0 has it too)

`forget-erases-the-last-copy.py`

- **Kind:** lost confirmed keys, with no file set aside. **Promise:** S10 and S18.
- **Steps:** a backup is made with two nodes, and a third joins. The loader and the first two are lost, the backup is restored, and those two are forgotten. The third node restarts just as the start goes on from its log.
- **Seen,** 2 of 2, and 1 of 1 on 0.14.0; the control passes: the new era begins from the backup. The loader halts, but all 20 later keys are gone after `recover`. Nobody gave up that node's copy.
  It needs a backup whose holders are all forgotten, so the holders must have changed since.
- **Cause:** `log/start.py`, `Start.step`. Only `gives_up` is tied to a rank. After a `forget` the start still takes whatever is in reach at each step.
- **Fix:** remember the latest log that this start has seen, and on which node. Await that node until it is forgotten, or `recover` gives it up.

## 3. With the command of 0.14.0, `recover` still goes on from less than it offered

`old-command-drops-the-log-it-offered.py` (etcd) and `old-command-erases-the-last-copy.py` (the default store)

- **Kind:** lost confirmed keys, with exit status 0. **Promise:** S11, and step 3 of "Recover". The journal names this cost, and the manual does not.
- **Steps:** every node runs 0.15.0, and the loader has a backup with the same loads. The one machine with the later log restarts during `recover`.
- **Seen:** on etcd 2 of 2, with the log moved to `log.damaged`. On the default store 3 of 5, with the last copy overwritten. With the new command, 1 and 3 runs pass.
- **Cause:** `loader/journal/recovery.py`, `check`, takes a request with no rank for consent to any log.
- **Fix:** refuse such a request while the offer has a rank. Or put the rank into `Offer.version`, which the old command sends back, though `--plan` skips that check.

## 4. A sound member of etcd is taken for a lost disk, so one old disk undoes commits (new; 0.14.0 passes)

`sound-member-is-taken-for-a-lost-disk.py`

- **Kind:** etcd loses confirmed commits, and the store is down until `recover`. The loaders still had them. **Promise:** S9 and S20.
- **Steps:** one member's etcd crashes in three separate incidents, each of which ends in a cold start. It serves well in between. In the last incident a second member returns on an old disk, and the third had been away.
- **Seen,** 2 of 2; the control, with only the last incident, passes, and so does 0.14.0: `status` has `store_lost`, and all 8 confirmed keys get 503.
- **Cause:** `log/etcd/member.py`. `_failures` is reset only by a warm start, or by a stop of a running etcd. A cold start that succeeds leaves it, for any length of time.
- **Fix:** reset it once that etcd has served a read or a commit.

## 5. A member with a read-only disk still keeps etcd down after a blackout (0.14.0 has it too)

`read-only-member-keeps-etcd-down.py`

- **Kind:** the store is down until an operator acts. **Promise:** S3, and "a machine whose disk is damaged catches up by itself".
- **Steps:** after a blackout, the member with the latest entry has a read-only file system.
- **Seen,** 2 of 2: no quorum after 75 s beside two sound members, and `store start --without` refuses, since that member answers. With no such disk, or with it on another member, the store is back within 6 s.
- **Cause:** `Member.start_cold`. `wal.raise_term` raises before etcd starts, so no failure is counted.
- **Fix:** count that error as a failure.

## What held

- **24 recoveries with a fault in them,** 8 on each store, under keyed load (`cut-recoveries.py`). The survivor or the loader crashed or paused. In 6, the nodes, and on etcd two members, ran 0.14.0.
  Each succeeded at the first or second try, and all keys that the survivor surely had were kept. On etcd, 5 keys from the last moments before the loss got 503. None got a second answer.
- **61 loads of 3 MB each on etcd,** with 17 hangs or crashes of members (`large-commits.py`): no change of leader was seen, and all 730 keys were kept.
- **`recover` on slow holders** (`recover-on-slow-holders.py`): 0.3 and 1.2 s a sync, and a log of 18 MB, which took as long as on 0.14.0. Beside a silent loader it took 13 s (`recover-beside-a-silent-loader.py`).
- **Rotation before a restore:** all 20 keys were kept with three sound holders, and with one holder on 0.14.0. After `revoke`, a copy under the earlier key counted as empty, as the guide says.
- **Bad sectors** in the first page of `usage.sqlite` and of three files beside the caches: all was well within 11 s. A full disk on etcd's latest member after a blackout: back in 4 s.
- **Three `forget`s 15 s apart on PostgreSQL** (`slow-forgets.py`) ended with no halt. If the database restarts in between (`--restart`), the first is dropped, though it had succeeded. `status` names that node again. Only the journal says so.

## Leads

- From reading: since 7b9b82b0, a loader whose own copy is from before a rotation believes a later log under the earlier key throughout its start, until `revoke`. I forged no log.
- From reading: `LoneStore.give_up` makes a new `Start` whose `latest` stays zero. A repeated request could then be told that nothing was changed, while the era begins. Three tries did not show it.
- From reading: an offer from a halted loader has no rank. If that loader then loses its disk, `recover --plan` consents to any log.
- Not tried: loaders of 0.14.0 beside those of 0.15.0, bills after these recoveries, a bad sector in a holder's copy, and etcd 3.5 beside 3.4.
