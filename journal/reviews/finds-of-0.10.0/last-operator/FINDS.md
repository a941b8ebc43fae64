# Finds: the operator's tools, last round (c3fd1735)

`PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`. The shared modules are the earlier operator tester's.

## 1. After a recovery, a key gets a second answer while the hosts with its copies are only off
`keys-of-a-gateway-forgotten-in-the-halt.py`. **Wrong answer.** Promise 4, F12; guarantees.md: a resend is new only if the store, the gateways
and two hosts all lose its key. It was an unrun lead. Two faults: the machine with the loader and a gateway is lost, and two hosts are off.
- Answer a keyed request. Lose that machine. Restore, `forget gateway gw1` **during the halt**, `recover`, load other weights, and resend.
- **Got:** 200 with another id and text, which stays after the hosts return. `status` shows no `keys_awaited`.
  With `forget` after `recover`, it is a 503, and a 410 once the hosts are back.
- `--two-gateways` shows it with `forget` after `recover` too: gw2 was being restarted when the key was bound, so only the hosts have copies.
- **Cause:** `_awaited_hosts` (loader/keys.py). `named_gateways` leaves out `Recovery.dropped_gateways`, so that gateway is not counted as lost.
  And `is_lost_by_gateways` assumes that a surviving gateway has a copy of every key.
- **Fix:** await the absent hosts whenever any gateway was dropped or forgotten.

## 2. A primary whose files go back under its running member leads, and both replicas are wiped
`primary-s-disk-goes-back-under-its-member.py` (root, and the project's Python). **A confirmed load is lost from all three servers.** B3, S9;
guarantees.md: "a member of the store catches up before it serves from an old disk". It is the primary's side of what af9e11a3 fixed for replicas.
Two faults. 0.9.0 shows it too.
- Confirm a load. Both replicas' members are down for 15 s, with sound disks. Meanwhile the primary's PostgreSQL is killed, and Patroni starts it
  on an older copy of its folder. Its `ringserve store postgres` runs on.
- **Got:** it is promoted again. `pg_rewind` fails on both replicas, which **delete their data** and copy it. The journal lacks generation 2, and the loader halts.
  If the copy is under one WAL file old (`--young-copy`), the replicas never stream again, and the store takes no commit (watched for 150 s, once).
  With the replicas up, or the whole member restarted (the control), nothing is lost.
- **Cause:** `old_primary.wait_if_old` runs once for the member's process. `may_promote` (loader/replicated/promotion.py) passes the last primary unchecked.
- **Fix:** in `may_promote`, also require `own.place >= noted_place(keys)` of the last primary.

## 3. The log of a gateway that restarted behind a partition is in no bill after a restore
`late-log-of-a-restarted-gateway.py`. **Wrong bill.** Promise 5, U7, U8; usage.md: logs that "came too late for an export ... stay in the following period".
Three faults: a partition, a crash and a restore. It is neither known issue: there is one recovery, with a backup, and the late nodes join last, before `recover`.
- gw2 and its ring are cut off from the loader. gw2 crashes, restarts on its memo, and serves. Accept the gaps, and export. Restore, heal, and recover.
- **Got:** 193 tokens sent, 40 exported, and 0 in the next period, which is complete. The export now has 193, and is incomplete for good.
- **Cause:** `delays.note_export` delays only the runs that the ledger knows. The new run has met no loader, and `Booking._delay` looks delays up by run.
  By reading, the same holds for an agent's rows.
- **Fix:** let a run that began with no loader inherit the open delay of its node's earlier run.

## 4. `recover` undoes a `promote --share` or a `load --amend` that the hosts have heard
`recover-undoes-an-amendment-or-a-share.py`. **A confirmed change is lost: withdrawn weights answer, or an outage.** guarantees.md: a lost store takes only commands
"that no node at the recovery had heard"; store.md: "running stages are not disturbed", and repeat "any command but a load or `promote`".
One fault: the machine with the loader and the only gateway is lost. It is what 9f8e2c73 left. 0.9.0 shows it too. The journal admits the amendment, but the manual does not.
- **`--share`:** back up with a canary at 50%. `promote --share 0%`. Restore, and `recover --yes`. **Got:** the canary answers half of the requests again.
- **Amendment:** back up. `load --amend` puts ring west on h2 in the place of east, and h1 is stopped. Restore, and `recover --yes`.
  **Got:** exit 0. It stops the serving ring, waits for east on h1, and every request gets 503.
- With a backup from before the load (the control), both are recovered from the hosts. So the newer backup gives the worse result.
- **Cause:** `host_loads.catch_up` takes only a promotion and rings' states for a load that the journal has, and not its share or its rings.
- **Fix:** take the share and the rings from the newest piece, or refuse when they differ from the journal's.

## 5. The member that the store waits for deletes its own data, which had the only copy of a load
`awaited-member-wipes-itself.py` (root). **A confirmed load is lost.** B3; store.md: "The store waits for a member that may have the only copy of a commit".
Four faults for the loss: a lagging replica, the other's old disk, a crash of all three servers, and a partial cut. Not run on 0.9.0.
- A replica takes the lock and logs "waiting for" the last primary. That returns with a sound disk, but the others cannot dial its port 7432 for 60 s.
- **Got:** it logs "this replica cannot catch up, so it copies the primary", though nobody is promoted. The store then goes on without generation 2.
  The wipe was first seen with only power cuts and starved CPUs, and no network cut. No loss was checked there.
- **Cause:** `stuck_at` (loader/replicated/patroni.py) trusts `/cluster`, which lists a lock holder that is still in `pre_promote` as `leader`, `running`,
  and its follower as `streaming`.
- **Fix:** reinitialize only if the leader's own `/patroni` says `role: primary`, as `disk._primary_place` asks.

## Runs
| Find | Showed | Control | 0.9.0 |
|---|---|---|---|
| 1 | 2 of 2 for each trigger | passed once each | showed once |
| 2, 3 | 2 of 2 each | passed once each | showed once each |
| 4 | `--share` 2 of 2, the amendment 4 of 4 | passed once each | showed once each |
| 5 | 2 of 3 | passed once | not run |

## What held (scripts of my own that are not kept, but for the first line)
- `commands-soak.py` and `bills-soak.py` across an upgrade from 0.9.0: 1,823 answers and 43 exports.
- About 24 recoveries, most with the gateway lost too, amid random loads, canaries, rollbacks and drains. The same weights answered afterwards.
- 14 upgrades of tiny Llamas from 0.9.0, some in mid-load or with the old backup restored. Each behaved as a plain restart did.
- Four runs of cut-off nodes, exports and restores: 659 answers, with right tokens and unchanged exports. Three requests that straddled an export seemed to
  lack rows, most likely since my checker did not join their lines under a hex id. Not confirmed.
- The replicated store: 37 loads across killed primaries, restarts, partial cuts and steps of a rotation. 12 double power cuts.

## Leads
- **Seen once, on overloaded cores, with no logs kept:** in `power-soak.py 991`, the store was not whole 200 s after a primary's power cut and then a blackout.
  Three more runs on starved cores were not whole after 75 s, and were still repairing themselves.
- CHANGELOG.md's steps for 0.10.0 do not say that a real model gets a new generation (`RULES` is 8), as those of 0.9.0 do. It does.
- By reading: `catch_up` ignores `rolled_back`, so a rejected generation that still drains may serve again if the rollback's hosts are absent at `recover`.
- By reading: a backup from a smaller cluster lowers `Word.enrolled`, so a late site alone may pass `_await_delays`.
- Not run: `unload` of a restoration (b2acf5c8) and the two fixes to standbys were only read. Upgrades from 0.8.0 and 0.7.0, and the installers.
