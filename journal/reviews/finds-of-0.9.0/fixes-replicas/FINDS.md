# Finds: the fixes to the replicated store (93d66a9f)

"Old" is 0c798839. Script 2 needs root, and etcd on `PATH`. `PORTS=LOW-HIGH` limits the ports. Neither find loses data.

## 1. A hung asynchronous replica stops the loader, and `unload`
`hung-async-replica-stops-unload.py`. S5 (with an asynchronous replica it "unloads and moves"), B5. One fault. **Regression.**
- Your own PostgreSQL has one asynchronous replica. Pause that replica. The primary is sound, but the loader loses its lead and
  cannot regain it ("no replica is following the primary"). `unload` had not returned after 40 s. Old unloads in 1 s.
- **Cause:** `_await_copy` (system/sql.py) fails every write that no connected replica flushes within `COPY_S`, also a claim of the lead.
  By reading, a pause ends with `wal_sender_timeout` (60 s), after which the same commits pass with one copy. A replica that
  answers but stays over 10 s behind would block for as long as it lags, moves to standbys included (not run).
- **Fix:** unless `fails_over`, do not wait for an asynchronous replica. Loads and keys are refused beside one already.

## 2. If all disks are nearly full, two members leave in turn, and the store stays down
`low-disks-make-members-leave-in-turn.py`. B5; store.md: a primary hands over only "if both other servers run". **Regression.**
- All three disks have 14 MiB free, as equal disks with equal data come to. The primary leaves after 12 s. Within 11 s more its heir
  leaves too, though only one other server runs. Then nobody leads: keys get 503, and `unload` hangs (watched for 70 s).
- **Cause (by reading):** `end_if_it_fails` (loader/replicated/members.py) deletes only the lock, so the leaver's member key says
  "running" until its lease ends (seen in `/cluster`). `can_hand_over` (patroni.py) believes that. The heir's `unwritten` is already past
  `SILENT_LOOKS`, so it leaves at its first look. Neither returns, even as a replica, until it has 16 MiB.
- **Fix:** ask the other two servers directly, and hand over only if their disks pass the probe.

## Runs and caveats
Each script showed its bug in 2 of 2 runs. Each control passed once, and old passed each trigger once.
On 1: store.md now says that nothing is confirmed until a connected replica stores it. But its table still promises unloads and moves
beside "a replica that commits do not wait for". Find 2 used tmpfs disks.

## What held (one run each)
- The primary's port closed to its replicas: keys worked again after 30 s.
- The same with the primary's member killed and restarted: another led within 5 s.

## Leads (by reading; not shown)
- `cut_off.py`: `were_in_step` is false after a member's restart, so a primary that keeps its lock through one never hands over.
  A replica's restart during the cut clears it too.
- `cut_off.py`: any client of database `ringserve` counts as a loader. A monitor on the primary would hide a cut from the loaders.
- `is_seconded` promotes with no comparison if a member is "stopped" or "creating replica", though that one may hold the only other copy.
- Not run: marks after two rotations, throttled replicas, and a soak under load with a checker.
