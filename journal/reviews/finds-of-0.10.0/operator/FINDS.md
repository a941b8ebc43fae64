# Finds: the operator's tools (0.9.0, 780bd9d8)

`PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`. The shared modules are the earlier operator testers'. All finds but 6 use SQLite.

## 1. The new release cannot read any token that 0.7.0 logged (regression)
`rebuilt-ledger-drops-the-tokens-of-0.7.0.py` (`RINGSERVE_OLD` is 0.7.0, 10161ba). **Lost data, wrong bill.** Promise 5 ("Counts survive the death of any
process", "A period that was reported complete never changes"), formats.md, and CHANGELOG.md: "You can upgrade to the newest release directly".
- Under 0.7.0: back up, serve, export. Upgrade. Restore that backup, `recover`, accept the gaps, and export again. Every node's disk is intact.
- **Got:** 0 completion tokens where the export had 156, no prompt tokens, no results, and the tenant is `#5159...`. It is `complete: true`.
  The gaps that must be accepted say that nodes "no longer have a part of" their logs, which is false.
- `--unreported` needs no restore: 0.7.0's loader is down for the last requests before the upgrade. They are never billed, and leave those gaps.
  The same passes from 0.7.0 to 0.8.0, and from 0.8.0 to this release.
- **Cause:** `Delivery` (protocol/usage.py) is stored as an array. Its 11th field was `by_key: bool` in 0.7.0. 0.8.0 dropped it, and 0.9.0 put
  `cached_by_choice` in that place. So each old entry with a delivery fails to decode, and `_take_packed` (usage/booking.py) skips it as a hole, for good.
- **Fix:** accept a bool there, and read it as `()`.
- **Elsewhere (by reading):** `left_in` (usage/streams.py), for a gateway killed under 0.7.0. Clusters that went through 0.8.0 keep such logs for 35 days.

## 2. After a restore, `load` reports completion while an absent gateway serves older weights
`load-completes-beside-a-ring-that-recover-never-knew.py`. **Wrong answer.** G1, G2; guarantees.md: "No load is reported complete meanwhile".
Two faults: a restore and a partition. The simulator excuses this (K63, "a fence lost with the journal"), but the manual does not.
- Back up. Load generation 2 on h2. Cut gw1 and h2 off from the loader. Restore, and `recover --yes`, which lists both as absent. Forget nothing.
  Load other weights on h1, with a new gateway in contact.
- **Got:** exit 0, "is serving", and no note. A later request to gw1 is answered by generation 2. With a backup that has generation 2, `load` waits.
- **Cause:** `_complete` (loader/outlook.py) waits only for rings in `state.unsilenced`. `_enrol` (loader/recovery.py) enrols the absent gateway "so later
  loads must fence it", but there is no ring to wait for.
- **Fix:** complete no load until each gateway that was absent at the recovery has confirmed an assignment, or is forgotten.

## 3. Two rotations void the hosts' copies of keys: a second answer
`two-rotations-void-the-copies-of-keys.py`. **Wrong answer.** Promise 4: a resend is new only if the store, gateways and two hosts all lose its key.
One fault. It is the rest of `second/fixes-bills` 5, whose fix covers one rotation. No known issue lists it.
- Answer a keyed request. Rotate twice, as security.md and the upgrade steps say after a leak. Within the key's day, lose the machine that has the
  loader and the only gateway. Recover as in store.md, with other weights, and resend.
- **Got:** 200, with another id and text. Both hosts are in contact and have their copies. After one rotation it is a 410.
- **Cause:** `_take_back` (loader/keys.py) drops in silence the copies whose signature it no longer believes, and then counts that log as returned.
- **Fix:** let an unverifiable copy refuse its key, or sign the copies again at a rotation.

## 4. Two rotations before `recover` lose the running load, though every node is up
`two-rotations-before-recover-lock-all-nodes-out.py`. **A saved load is lost; outage.** S10; store.md: "Without `--plan`, running stages are not disturbed".
One fault: the loader's machine is stolen, so security.md says to rotate twice, and gives no order. It was an unrun lead of `second/operator`.
The manual's limit is only about one node that "cannot prove alone" that a store is old.
- **Got, with `--no-backup`:** `recover --yes` shows "nothing is loaded", no node and nobody absent, exits 0, and stops the serving ring (503).
- **Got, with a backup:** it keeps generation 1, which was unloaded, and retires 2. All nodes are turned away and serve 2 on. `status` advises deleting
  their `assignment.json`, which would start the unloaded weights (by reading).
- **Cause:** `Signer.believed` (protocol/signing.py) has one ended key. `offer` (loader/recovery.py) ignores `fleet.unsigned`.
- **Fix:** refuse `recover` without `--plan` while nodes are being turned away. Say in security.md: rotate, recover, and rotate again.

## 5. While halted, `status --check` hides an outage (minor)
`halted-status-hides-an-outage.py`. commands.md: the exit status is "4 if no client can be answered".
- Restore a backup, and stop a host of the only ring. `/health` fails, but `status --check` exits 3, and its only problem says "what runs serves on".
- **Cause:** `Loader.status` (loader/core.py) keeps only `_NOT_OF_LOADS`. By reading, that also hides `no_gateway` and `api_keys_rejected`.

## 6. `promote` is confirmed though only one server has it (minor)
`promote-is-confirmed-by-one-server.py` (PostgreSQL). store.md: the loader "confirms nothing until it has seen a replica store it. Only unloads and moves go on".
- Your own server has one asynchronous replica, which is paused. `promote` exits 0 and replaces the old generation. The replica has none of it.
  No failover was run.
- **Cause:** the whole journal `is_urgent` (loader/store.py), and `promote` (loader/loads.py) lacks `check_store`. By reading, so do `--share`, `abort`, `drain` and `forget`.

## Runs
| Find | Showed | Control |
|---|---|---|
| 1 | 2 of 2 for each trigger, and in a soak | 1 of 1 each passed |
| 2, 3, 5, 6 | 2 of 2 each | 1 of 1 each |
| 4 | 2 of 2 for each trigger | 1 of 1 each |

## What held
- `power-soak.py`, 2 runs: 20 rounds of power cuts that drop unsynced writes, on one to three members of the replicated store, some returning empty.
  4,585 answers, 56 loads and 148 exports. No halt, lost load, second answer, wrong bill or changed export.
- `commands-soak.py`, 3 runs (new, from 0.8.0, from 0.7.0): 371 random commands, restarts, rotations and recoveries, and 6,514 answers.
  It showed find 1, and the known cached counts of ids that predate 0.9.0. Its other flags were its own (`n` under 0.7.0, a passing `requests_refused`).
- `bills-soak.py`, 3 runs: long, abandoned and resent streams, kills, moves and 7 restores. 5,801 answers and 231 exports, all right. One run crossed an hour
  under `--keep 1000`. A fourth, across the upgrade from 0.8.0, showed only those known cached counts. Three more ended early in a bug of the harness.
- Once each, with scripts that are not kept: a tiny Llama with a canary from 0.7.0, then `abort` and `rollback`; the store's members upgraded in turn from
  0.8.0; a replica restarted on a full disk. A primary with a full or low disk handed over within 15 s in 5 of 6 runs.

## Leads
- **Seen once:** in that sixth run a full primary led for 69 s, not 12, and one of the loader's commits failed. Its etcd died and rejoined every second,
  and the other members had just had faults of their own. Killing etcd once did not repeat it. Perhaps each wipe of etcd's folder makes `disk.look` find room.
- By reading: a gateway that is forgotten during the halt is not counted as lost, so hosts that are away with its keys' copies are not awaited.
- By reading: a repeated `recover` lists failed generations as live (`_repeat`, cli/recover.py).
- Not run: the page, `check`, the installers, HTTPS certificates, and power cuts aimed within `pg_rewind` or a base backup.
