# Finds: the last fixes, hosts and clients (6b13178a)

"Before" is c3fd1735. Paths are under `src/ringserve/`. The scripts need root and a loop device. `PORTS=low-high` limits their ports.

## 1. After a disk was once full, any later crash of its agent is a gap, though no row is lost (`once-full-disk-makes-a-later-crash-a-gap.py`)

- **Promise:** U8 ("a crash's gap closes when the node returns") and U2. The counts are right, but `--require-complete` fails until a person accepts the gap.
- **Shows:** an ext4 with no free inode stalls for 1 s (2 of 2 runs), or a btrfs only fills up (`--btrfs`; 0 of 2, but seen once with an earlier script).
  The disk is cleared, `status` has no problem, and `usage` is complete.
  25 s later the agent gets SIGKILL and returns. The report says that the host "lost power or its disk".
- **Cause:** f57556de. The stage's `forfeit` (`usage/log.py`) removes the agent's `intact`. The agent's `_is_marked_intact` stays true, so it never
  makes the file again. By the code that lasts for the agent's whole run, which may be weeks.
- **Fix:** have the agent make `intact` again once every spill is logged and no stage is behind.
- **Before:** does not show, on either file system. **A regression.**

## 2. An ext4 that stalls again just after it answered hangs its stage (`disk-that-stalls-again-stops-its-stage.py`)

- **Promise:** guarantees.md: "A stage serves on while its disk stalls". The known issue excepts only other file systems, and a full `/dev/shm`.
- **Shows:** the disk keeps freezing, and answers for 0 to 4 ms in between. In stalls 31 and 43 (2 of 2 runs) the stage hung, and no ring could answer
  until the thaw. With 0.2 s in between (`--control`) it served through 120.
- **Cause, by the code:** f57556de. `_fall_behind` (`usage/spilling.py`) has `wait(self._lowering)` with no bound, and the flag's `unlink` is caught in the new stall.
- **Fix:** lower the flag only after the disk has kept up for a while, which makes this rarer. Or give each spell its own flag, raised from another thread.
- **Before:** does not show, in 240 stalls. **A regression.**

## 3. A frozen disk takes the standby that a lost host then needs (`frozen-disk-takes-the-standby-of-a-lost-host.py`)

- **Promise:** failures.md: a standby takes over from a lost host, and a given-up host returns "at once if the ring is down". Two faults, and perhaps a price worth stating.
- **Shows:** h2's disk freezes, and it serves on. At 15 s its stage moves to the only standby, though no load is under way. h1 is then stopped,
  and the model was still down 45 s later, when the script thaws the disk (2 of 2 runs).
- **Cause:** bb045144. `_has_a_dead_disk` (`loader/suspects.py`) also moves rings that serve, and the frozen host can start no stage again.
- **Fix:** suspect such a host only if a stage must start or stop there. That would also spare find 4's hand-over. Or document it.
- **Before:** does not show: the standby takes h1's place, and the ring serves. **A regression.**

## 4. After a frozen head has moved, a swap leaves the model down for up to a minute (`swap-after-a-frozen-head-is-down-for-a-minute.py`)

- **Promise:** reloads.md: a drain waits for running answers. None is left here. One fault.
- **Shows:** down for 50 and 56 s (2 of 2 runs), against 1 s if the last host's disk freezes (`--control`). An `overlap` load only takes that much longer.
- **Cause, by the code:** `handed_over` (`loader/drains.py`) needs the head to confirm the entry, and an agent confirms only what it has stored.
  So the outgoing placement lasts until `stall_s`, and the swap's drain waits for it.
- **Fix:** have the head report what it has heard, apart from what it has stored.
- **Before:** worse. The model was still down after 100 s. So bb045144 is incomplete, and no regression.

## What held

- A volume shared by both hosts and the standby, frozen for 30 s: nothing moved, and every request got 200.
- Rows were exact and complete after a freeze, a move, a thaw and a second move, and after a reload round a frozen head.

## Leads

- Seen once, in an `overlap` load after a frozen head had moved: `history` said "has recovered, and is a standby" while that disk was still frozen. Four other runs did not.
- Read: a host that is last to sync large weights on a slow disk may pass for a dead one.
- Read: after a 429, the transports stop asking again if the other gateway then gives one 503 or restarts.
- Read: for Mistral, a continued text that only mentions `[TOOL_CALLS]` makes any later call finish with `length`.
- Only read, and not run: ffee3868, 441a7b3b, and the replacing of keepers and parked processes.
