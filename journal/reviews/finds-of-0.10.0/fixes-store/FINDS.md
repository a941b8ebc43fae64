# Finds: the fixes to the store (0.10.0, e1e2986a)

"Before" is 0.9.0 (780bd9d8), which is also `RINGSERVE_OLD`. `PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/loader/`.
The shared modules are the operator tester's. Finds 1, 3 and 5 need root, and run in namespaces of their own.

## 1. A replica whose files go back under its running member is promoted (regression)
`replica-s-disk-goes-back-under-its-member.py`. **A confirmed load is lost from the journal.** CHANGELOG.md: "The replicated store loses no commit
to a replica's old disk"; B3. Three faults, as in the bug that 08ed1678 fixes, but the commit need not be from the last second.
- One replica is cut off. A load is confirmed, and 8 s pass. The primary is lost. The other replica's PostgreSQL is killed, and Patroni starts it
  again on an older copy of its folder, as when a volume is put back. Its `ringserve store postgres` runs on. The cut heals.
- **Got:** a replica is promoted, the journal lacks generation 2, and the loader halts. Before, the store waited for the primary.
- **Cause:** `joined_at` (replicated/disk.py) is taken once for the member's process, not for each start of its server. `makes_up_for_old_disks`
  (replicated/promotion.py) trusts it alone, though etcd's noted place shows that both logs are short.
- **Fix:** take `joined_at` again whenever the postmaster's start time changes.

## 2. `recover` stops the generation that serves, if the backup has it as a canary (regression)
`recover-stops-a-promoted-canary.py`. **Outage; a saved load is retired.** store.md: "Without `--plan`, running stages are not disturbed".
One fault: the machine with the loader and the only gateway is lost.
- Back up while generation 2 is a canary. `promote`. Hold generation 3 at 0%. Lose that machine, restore, and `recover --yes`.
- **Got:** exit 0 and "Live generations: 2, 3". Generation 2 is at once retired as "replaced by generation 3", and requests get 503.
  `status` advises promoting the untried canary. Before, `recover` refused and changed nothing.
- With `--no-next`, generation 2 is held again, and requests get 503 until `promote` is repeated. That shows before too, and the manual
  says to repeat commands.
- **Cause:** `pieced_together` (host_loads.py) skips generations that the journal has, though the hosts' signed assignments say that 2 is no longer held.
  `_intent` then calls `intents.hold`, which overwrites the only pointer to 2. By reading, `intents.load` does the same for a load under way.
- **Fix:** take `share` from the hosts for the journal's loads too, or refuse if an adoption would drop a load that was shown as kept.

## 3. The store cannot fail over while a replica's member still runs 0.9.0 (regression)
`store-upgraded-in-place-never-fails-over.py`, `half-upgraded-store-does-not-fail-over.py`. **No store: no command, move or new key.**
store.md: "any one machine can fail with nothing lost"; B5. An upgrade and one fault.
- In place: the package is upgraded under running members, as in a clone or with `store write`. The guide's stop lists gateways, agents and loaders,
  and the changelog does not name the members. `status` shows no problem. At any later time the primary's machine dies. The installers do restart members.
- Half-way: members are upgraded one at a time, as the installers do it. The primary is lost, and the upgraded replica wins the lock.
- **Got:** the heir keeps the lock, and logs "waiting for ..., which may have commits that this one lacks". Both replicas are sound and current,
  yet the store is still read-only after 100 s.
- **Cause:** the `pre_promote` hook runs the new code. It wants `joined_at` from both members, which a 0.9.0 process never reports.
- **Fix:** use the noted place for a report that lacks the field. Say in the changelog that the members must restart.

## 4. After a loader's restart, a load waits for a gateway that was never absent from the recovery (regression)
`load-waits-for-a-gateway-that-recover-had.py`. **`load` does not complete.** G2; store.md has this wait only for an "absent gateway".
- `recover` with every node in contact. gw2 answers afterwards. Later it crashes, and the loader restarts. Make the first load since the recovery.
- **Got:** `load` times out after 100 s. With no restart, and before, it completes in 8 s. A gateway that was stopped in order does not cause it (`--stop`).
- **Cause:** `_absent_since_recovery` (outlook.py) takes all of `recovery.gateways`, less `fleet.fenced_gateways`, which is only in memory.
- **Fix:** journal which gateways have confirmed an assignment since the recovery.

## 5. A second restart of the loader cancels the jump, so a generation's number is used twice
`second-restart-repeats-a-generation.py`. **Two sets of weights answer as generation 2.** CHANGELOG.md: "numbers jump to the Unix time after any stop
of the whole cluster, so no restore of its disks can repeat one". It shows before too, so 406900c4 is incomplete.
- Snapshot the disk that has every folder. Load generation 2. Stop all, and put the snapshot back. Start the loader and one node.
  Restart the loader while it awaits marks. Start the rest, and load other weights.
- **Cause:** `_join` (core.py) journals a node's run before the loader is sure. The next leader's `skip_doubtful_numbers` (marks.py) takes that
  process, which began after the restore, for one that ran on.
- **Fix:** count only runs that were journaled by a loader that became sure.

## Runs
| Find | Showed | Control | Before |
|---|---|---|---|
| 1, 2, 4 | 2 of 2 each | passed once each | passed once each |
| 3, in place | 2 of 2 | passed once | passed once, from 0.8.0 to 0.9.0 |
| 3, half-way | 2 of 4, since it is a race | passed once | passed once, likewise |
| 5 | 2 of 2 | passed once | showed once |

## What held, once each
- `recover` from hosts alone after a promotion, a canary, a move, an amendment, half a swap, a rollback, `--beside`, `--replace`, and with a host down.
  A lost `drain` leaves the load incomplete but serving.
- New keys after an upgrade from 0.7.0, whose gateway had had a new disk.
- From 0.9.0: the upgrade, `chmod -R` of the store, and two rotations with the loader stopped. None halted it.
- The refusal's advice after two rotations and a lost store.

## Leads
- Seen once: after two rotations, `recover --yes` refuses a backup that lacks only a loader's restart. Before, it recovered and kept the load.
  security.md admits the outage.
- By reading: a full disk at the first start of 0.10.0 can move the empty lock's time, which then counts as a copy.
- By reading: with no backup, a load that was recovered in mid-swap has a way back that lacks the swapped rings.
- Not run: rotations of the replicated store, and a soak under load.
