# Finds: a second record of the core under faults (0.15.0, 668cb575)

Paths are under `src/ringserve/`. The scripts import `cluster.py` and `oracle.py`, and need root, network namespaces, a C compiler, aiohttp, numpy and xxhash.
`WORK` names the folder for their files. `load.py` makes a record, `check.py` judges it, and `levels.py` shows its memory and descriptors.
These five files began as the first record's. No find is a wrong answer, a wrong bill or lost data. The numbers are in the order of finding, and the worst is first.

## 4. A reload lets a tenant's flex work shut out all its other requests

- **Script:** `reload-lets-flex-work-shut-its-tenant-out.py`. **Takes:** plain use, with no fault. **0.14.0 does not have it.**
- **Promise:** G6 and K1. In an `overlap` reload clients see "no interruption", and "a tenant's flex work pauses to make room for its other requests".
  The journal's entry `flex-multiplies-a-tenants-limits.md` names this as a cost, but the manual and the known issues do not.
- **Steps:** a tenant with `sessions = 4` has four long flex streams, and three workers that chat. Reload the model.
- **Seen:** from 20 s into the drain, every chat gets 429, for the 40 s that the script watches. That was 116 of 139 and 114 of 137 chats.
  With no reload it was 0 of 53, and on 0.14.0 it was 0 of 41. By the code it lasts until those flex answers end.
- **Cause:** `unstarve` (head/flex.py) promotes flex sessions up to the tenant's whole limit. `Allowance.held` (head/allowance.py) then counts them against ordinary requests, under the new head too.
- **Fix:** count promoted work only against further flex work. Or promote only into free seats, with one more that is not counted, so that the drain still ends.

## 1. After the loss of a gateway and a ring's first host, resumed streams get 429

- **Script:** `resumed-stream-is-refused-after-a-double-loss.py`. **Takes:** the loss of both, and a tenant or a ring that is at its `sessions`. 0.14.0 has it too.
- **Promise:** F14 and F24. For 30 s no ring refuses a cut stream for load, and at a limit it waits for the next free place, ahead of new requests.
- **Seen:** a client that resumes by hand loses all four streams of the lost ring at once (`--plain`). The shipped transport retries for 30 s, and lost two of them.
  One record lost a stream in this way. A tenant with no limits loses all four too, if the other ring is at the plan's `sessions` (`--plain --busy --unlimited`). With only the gateway or only the host lost, none is lost.
- **Cause:** the other head has no entry in `Cuts`. `Service._admits` (head/service.py) reads `lost_ring` only after it has refused for want of a seat.
  For a limited tenant `lost_ring` is not even set, since `Answers.arrive` (gateway/answers.py) takes it from `spare_refusal`, which does nothing for such a tenant.
- **Fix:** send `lost_ring` for every tenant, and have the head treat it as `is_back`, so that the stream waits for a seat.

## 3. While no ring is up, the gateway refuses a resumed stream and keeps new prompts

- **Script:** `resumed-stream-is-refused-while-no-ring-is-up.py`. **Takes:** a paused head on a lone ring, a broken connection, and a full backlog. 0.14.0 has it too.
- **Promise:** F14, as above. It is minor, since the shipped transports retry.
- **Seen:** a stream that is resumed 4 s after its cut gets 429, "too many are waiting", while 17 new prompts wait and are answered. 2 of 2 runs; the control passes.
- **Cause:** `Placer._wait_for_ring` (gateway/placing.py) calls `Backlog.join` for a resume too. **Fix:** skip it if `is_true_resume`.

## 2. A duplicate that waits at the head costs a cut stream its place

- **Script:** `waiting-duplicate-takes-a-cut-streams-place.py`. **Takes:** one `Idempotency-Key` sent twice, a broken connection, and a busy ring or tenant. 0.14.0 has it too.
- **Promise:** F14, as above. It is minor, since the shipped transports retry.
- **Seen:** the resume gets 429 at once, in 3 of 3 runs in which the duplicate still had no token. The control passes. The records had it once, and three more 429s of resumes whose request was sent twice, which were not traced.
- **Cause:** `Service.keeps_place` (head/service.py) is false whenever `Holding.is_running`, even if `Holding.take` cannot hand that stream over, as when it has no token or has had 8 takeovers.
- **Fix:** count only usable streams there.

## 5. After `sessions` is lowered, a running stream's resume gets 400

- **Script:** `lowered-sessions-make-a-resume-a-400.py`. It was a lead of the first record. It is minor, and 0.14.0 has it too.
- **Promise:** F14, and "an answer that is under way goes on" when the keys file changes.
- **Seen:** a stream with `n = 4` gets 400 `invalid_value` after 401 tokens, once its tenant has `sessions = 2`. If its connection does not break, it finishes.
- **Cause:** `Placer._prompt` (gateway/placing.py) calls `check_choices` for a resume. **Fix:** skip it for a true resume, and let the head seat that once the tenant has no other session.

## What held

There were 10 records, with 33,361 requests and 270 fault events, from 300 tenants with limits and nine others.

| Scene | Size |
|---|---|
| The brief's three failures, on 12 stages and 6 hosts | 700 sessions, and up to 1,150 open requests. The four cores were full, so most answers were late |
| A loader killed between two placements, with `device_gb` | 9 kills, 6 of them with an empty or old disk |
| Takeovers in a reload with a queued load, and two reloads in a row | 3 records |
| A small shared cache (`device_gb`), with canaries, flex work and later turns in drains | 3 records. One was overloaded under a changing keys file, and one on PostgreSQL with two loaders |
| Two models on the same hosts, on etcd | 1 record |
| Power cuts, full and frozen disks, and a batch | 1 record, with 21 reboots |
| 66 loads and 6 rollbacks in 7 minutes | 1 record |

| Check | Count |
|---|---|
| Whole answers that equal an independent oracle (B1, A7) | 27,651 |
| Resumed streams that repeat and skip nothing (F14, F15, F24) | 7,341 |
| Keys with one answer (F12) | 4,590 |
| Requests with nothing older after a complete load (G1), and nothing rejected after a rollback (G12) | 23,657; 10,727 |
| Bills with no row counted twice, and with exact rows (B7, U1) | 24,349; 20,693 |
| Complete periods that were unchanged (U7) | 282 |
| Process lists with no duplicate or stale stage on a host (B2, B10) | 949 |

Memory, descriptors, threads and `/dev/shm` were read in three records, and showed no leak. Over about 40 reloads, the first host's agent stayed at 44 to 50 MB, and the loader went from 42 to 46 MB.
Under 700 sessions that agent rose to 96 MB, and ended at 88 MB. These runs are too short to show a slow leak.

The checker caught 38 of 40 planted lies in one record, and the other two in a record that had a complete reload.

Other flags:

- 14 resumed streams got the documented 410 on weights that were rolled back.
- Three status lines came after 43 s, within one second of each other, on full cores.
- One sound host was suspected for half a second, while another program had filled the machine's memory.
- One record's harness failed while it cancelled a command. Its final reports were still made and judged.
- The first two leads below.

### Which promises the records covered

| Group | Covered | Only in part | Not covered |
|---|---|---|---|
| B | 1-7, 10, 11 | 8 (the paused host was a lone ring's, with no standby), 9, 12, 13 (not its speed) | 14, 15 |
| A | 1, 3, 7, 21, 22 | 2, 4-6, 8, 9, 17, 19 | 10-16, 18, 20, 23-25 |
| G | 1, 3, 5, 6, 12, 17, 19-21, 23 | 4, 7-11, 13-16, 18, 22 | 2, 24 |
| W | 10 | 1, 3, 13 | 2, 4-9, 11, 14-18 |
| S | 9, 16 | 1-4, 8, 17 | 5, 7, 10-12, 18-24 |
| R, C | None | None | All, with S13 and S14 |
| F | 1-5, 7, 12, 14, 15, 24 | 6, 8-11, 13, 16, 17, 19, 21, 23, 26 | 20, 22, 25, 27 |
| K | 1 | 2-7 | None |
| U | 1, 2, 4, 6-9 | 3, 11, 13 | 10, 12 |
| O | None | 2-4, 7, 14 | 1, 5, 6, 8-13, 15-17 |
| X | None | 9, 10 | 1-8, 11-15 |

"Only in part" means that few cases were judged, or only some clauses, or that the path ran with no rule of its own. For example, G15 had 5 cases, and G11 had 2.

## Leads

- In the brief's pause, two resumed streams waited for the whole 20 s, and got 503 `no_ring` just as the host woke. After `not_held` such a request has no draft, so `Deadlines.passed` applies `queue_s` to it.
  Three tries on an idle ring did not repeat it.
- A complete period listed four requests under bare hashes, and the total lists them under completion ids. The sums agree. The first record saw this too.
- By the code, find 4 also follows from `cache_rows`, from `drain`, and from a keyed flex queue such as that of `ringserve batch`. Not run.
- A cut stream's own tokens count against `tokens_per_minute` at the cut. So its resume can get a 429 for longer than its place is kept. Not run.
- Resends of finished answers start on a draining ring even while a load waits for its room. With cut streams and flex work, drains took 50 to 110 s, and held queued loads for that long.
- Not run: `recover`, clock steps, upgrades, packet loss, `dead_rings`, real models, and a PostgreSQL failover.
