# Finds: the operator's tools (0.9.0, b53a1cce)

"Old" is 0c798839, which `RINGSERVE_OLD` names. `PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`.
The shared modules are the earlier operator tester's. The replicated store's scripts need root, nft and etcd on `PATH`.

## 1. A replica that is still replaying its log seconds a staler one, and confirmed commits are erased
`replaying-replica-seconds-a-stale-one.py`. **Lost data.** B3, "Loads survive any crash", and store.md. No disk is lost or put back.
- One replica misses the last seconds. A load and a key are confirmed by the other two. All three machines are killed. The replicas
  return before the primary, the stale one first. The fresh one's disk takes 5 ms a read (an `LD_PRELOAD` delay), so it replays for 15 s.
- **Got:** the stale replica is promoted, and `pg_rewind` erases the commits from both disks that had them. `history` lacks the load.
  The nodes' marks halt the loader, so the loss is not silent.
- **Cause:** a restarted standby takes connections before it has replayed its log, and `IDENTIFY_SYSTEM` then gives the place of the replay,
  not the log's end (`look_at`, loader/replicated/promotion.py). Patroni's comparison has the same flaw. `lead_if_nobody_does` waits for logs
  to stand still, but `is_seconded` takes one look.
- **Fix:** count a second server only once it has replayed all that it has, as when `pg_last_wal_receive_lsn()` is not null.

## 2. A stopped or empty member seconds a replica that lacks confirmed commits
`stopped-member-seconds-a-stale-replica.py`. **Lost data.** B3, and promotion.py's rule that a second server must not be ahead. Three faults.
It was an unrun lead of `fixes-replicas`. It is not the known issue of an unreadable folder and an old disk.
- The primary's link to one replica drops packets. A load is confirmed by the other two. The fresh replica gets SIGTERM, and 2.5 s later the
  primary, within the 10 s of `wal_sender_timeout`. Their etcd members run on. Both start a minute later, **on intact disks**.
- **Got:** the stale replica has been promoted. The load is gone from all three, and marks halt the loader.
- **Cause:** Patroni leaves the stale replica as the only voter. `is_seconded` (loader/replicated/promotion.py) then returns True with no
  comparison, once any member is in `WITHOUT_SERVER` (by reading).
- **`--empty` has a second cause** (seen in the logs). Both are killed, and the primary returns with an empty folder, as store.md advises. It copies
  the stale candidate, which holds the lock but is not yet promoted. That copy is "not ahead", and so seconds it.
- **Fix:** drop the shortcut, and count only a server whose data predates the lock. Otherwise wait for the third member.

## 3. After the dump from before the upgrade is restored in place, a final export comes out lower, and complete
`old-dump-changes-a-final-export.py`. **Wrong bill, with no sign.** U6, U7, U10; CHANGELOG.md: "a dump from before an upgrade restores in place",
and "a rebuilt ledger repeats it or calls it incomplete". It takes a restore, and a machine that is gone.
- Dump under old, upgrade, and export a period. Give up one machine (a gateway and the head) as in the runbook. `pg_restore --clean`,
  `recover --restored`, `recover --yes`, and repeat the export with `--require-complete`.
- **Got:** exit 0, 40 tokens where it had 80, `complete: true`, and no gap, accepted or not, though three gaps are open.
- **Cause:** the dump lacks format 8's tables, so `usage_final` outlives the restore. `final.listed` gives its empty list of gaps, and
  so `Search.steps` (usage/search.py) also skips the check of the export's hash.
- **Fix:** have `upgrade` (migrate/ledger.py) empty `usage_final`, `usage_absences` and `usage_spared`. Check the hash whatever the gaps.
- **The same cause** shows in `old-dump-makes-the-ledger-damaged.py` (12 minutes). If a gap was accepted after the upgrade, `usage_absences` names
  a run that the dump lacks. Ten minutes after the restore, `end_absences` (usage/spared.py) raises `KeyError`. `status` shows `ledger_down`,
  "a damaged row", and advises restoring or removing the ledger.

## 4. After the upgrade, `rollback` exits 0 and keeps the bad weights, or restarts unloaded ones
`upgrade-keeps-the-wrong-way-back.py` (`--unloaded` is a second trigger). **Wrong weights.** G11, G13, and the changelog's "passes over loads that
changed only the plan" and "never restarts unloaded weights by default". No fault. The fix of loader 1 (0.8) misses journals that old wrote.
- Under old: load good, load bad, load bad on other hosts (and unload it). Upgrade, and run `rollback`. Bad answers, also after a second one.
- **Cause:** `ways_back.after_outcome` and `after_unload` mend `Intent.previous` only as changes happen. Old's value is replayed as it is.
- **Fix:** have `ways_back.default` find the way back in `state.recent`, or mend the intents once at the upgrade.

## 5. After a restore, later reports drop an absent node's accepted gap, if the backup is recent
`absent-node-in-the-backup-is-not-listed.py`. U6; usage.md: "If you accept that, later reports list it until the node returns". Two faults.
The fix of operator 4 misses the usual backup, one that was taken while the node ran.
- gw2 and h3 are cut off from the loader, and absent at `recover`. Their gaps are accepted, as the manual says.
- **Got:** a later period is final with 96 of 154 tokens, `complete: true`, and no `accepted_gaps`. With an older backup it lists both.
- **Cause:** `stand_in` (usage/absent.py) skips a node whose run the journal has, and `accepted` lists only stand-ins.
- **Fix:** give every absent node a stand-in, or list its written-off run likewise.

## Runs
| Find | Showed | Control |
|---|---|---|
| 1 | 3 of 3, one with only 1 ms a read (`READ_MS=1`) | 1 of 1 passed (the same faults, a quick disk) |
| 2 | 2 of 2; `--empty` 3 of 3 | 1 of 1 each |
| 3 | 2 of 2 for each script | 1 of 1 each, and `--new-dump` |
| 4 | 2 of 2 for each trigger | 1 of 1 each |
| 5 | 2 of 2 | 1 of 1 |

On 2: a draft that restarted the stopped members within seconds of the lock's change lost nothing (4 runs), so they must stay away for over 10 s.
On 3: with only the gateway gone, the head's log made the export whole again.

## What held
- `soak.py`, 2 runs of 13 minutes: 35 rounds of one to three one-way cuts of the replicated store's ports, with a member killed or paused, or
  a step of a rotation. 21,995 answers, 99 loads and 344 exports. No halt, wrong or second answer, wrong bill, lost load or changed export.
- SmolLM2 across the upgrade (1 run), with fetched weights, their source gone, and a canary. Then `abort`, `rollback`, old's backup restored,
  `recover`, `rollback N` and `replace`. Every answer's log probabilities equalled the reference's, old keys got 410, and old's export was unchanged.

## Leads (by reading; not run)
- `may_promote` returns True with no comparison if etcd has no `sync` key, as after etcd's data is lost.
- After a stolen loader, rotating twice before `recover` leaves every node's assignment unbelieved, so running loads may not be adopted.
- A rebuilt ledger dates a late log afresh. If that puts it in an exported period, no later bill has it.
- If every gateway is off at the recovery of a lost store, none is awaited, and a resend may be bound before its key's log is read.
- An absent node that returns on an old copy of its disk ends its stand-in's gap (`note_returns`).
- Not run: old stores after two rotations, installers' rotation of the store, and power cuts that drop PostgreSQL's unsynced writes.
