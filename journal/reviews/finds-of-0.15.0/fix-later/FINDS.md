# Finds in the later fixes of 0.15.0

A tester, which is a model, ran the real programs of `a43e0be4`. Most scripts need root and aiohttp. They take `RINGSERVE`, `RINGSERVE_OLD` and `PORTS`. Paths are under `src/ringserve/`.

## 1. `forget` drops the later log of a survivor that is down (0.14.0 has it too)

- **Promise.** S10, S18, and the halt's own advice.
- **Steps.** `store/forget-drops-a-survivor-that-is-down.py`. A third holder joins after a backup. The loader and the first two are destroyed, and the backup is restored. The third is down while the operator forgets
  the two that `status` names. The loader halts, and says "start every node, since one may have a later log". That node starts, and becomes a holder of the new era. Its log is not used, and no file is set aside.
  After `recover`, all 20 confirmed keys are unknown, and get 503.
- **Seen.** 2 of 2 with `--unseen`, and 1 of 1 on 0.14.0. It showed once more when the loader had seen that log and then restarted. The control, with no restart, passes.
- **Cause.** `log/start.py`, `Start.step`, begins an era on `forget` alone. `_seen`, from `f18b4d21`, needs the same process to have heard the survivor.
- **Fix.** From a backup that lacks most copies, let only `recover` begin the era. At least set the survivor's file aside, and give the advice before the `forget`.

## 2. A bad host is never replaced while short answers finish (new)

- **Promise.** F7 and F9. failures.md states the rule that does this, but as one about bad requests.
- **Steps.** `loads/bad-host-ends-sound-requests.py`. On one host only, a back end crashes on each step of over 100 rows. Four clients send short prompts, and two send 400 tokens. A standby is idle.
- **Seen.** 2 of 2: no move in 71 s, 519 and 636 crashes, and 173 and 212 sound requests with 500 `model_error`. 0.14.0 moves the stage after 4 s and 6 crashes, with no error.
  The control, which kills the host, passes. So does a host that crashes on every step (`--all`).
- **Cause, by reading.** `d7a054db`: in `head/suspects.py`, `_note_repeat`, any finished answer resets `_in_a_row`. So `repeated_crashes` rises for ever, and `Judge` clears the stops each time.
- **Fix.** Count the different prompts that end this way in a window, whatever finishes between them. Past some number try one move, and excuse the crashes only if they follow the stage.

## 3. A second move holds a load for a day (new)

- **Promise.** G2. The known issue names only a lost ring and new addresses.
- **Steps.** `second-move-holds-a-load-for-a-day.py`. A gateway and a ring's host lose power. The standby takes over, and `replace` moves the ring again before the first host is back.
  With every node up, the next `load` exits with 1, and says that it will be complete within 24.3 hours. The new weights serve. 2 of 2; the control and 0.14.0 pass.
- **Cause.** In `loader/journal/state.py` each move overwrites `former_witnesses`, and the second leaves only a newcomer.
- **Fix.** Keep a witness for each earlier placement, since the first host's fence does not stop the second placement. Or name this in the known issue.

## 4. A restart of the standby loader that has the folder fails the load

- **Promise.** W3. 0.14.0 cannot load from a standby at all.
- **Steps.** `standby-restart-fails-a-load.py`, on etcd. That loader stops for a few seconds in mid-fetch. Within about 4 s the load fails, with "neither the leading loader nor a host has it". 2 of 2.
  The same restart of a lone leader passes.
- **Cause.** `weights/fetch.py`, `_ask_standbys`, takes silence for a lack, even from a standby that has supplied this order.
- **Fix.** Return `SILENT` once a standby has supplied.

## 5. A removed standby stays on the serving side of a canary

- **Promise.** G18 and F8.
- **Steps.** `loads/removed-standby-stays-beside-a-canary.py`. Beside a canary of weights alone, an amendment swaps a host with one standby and removes the other. After `abort`, `plan show` still has the removed one.
  2 of 2; the control, with no swap, passes. 0.14.0 was not run.
- **Cause.** `loader/journal/intent.py`, `with_standbys`, keeps all earlier standbys.
- **Fix.** Keep only those that the amended ring still names, as hosts or as standbys.

## 6. A slow host still sets its chain's pace in two cases

These cost only time, and no more than before `263044be`. The script is `one-miss-returns-to-the-slow-host.py`, whose control takes 33 s.

- **One reset of the link to the faster host** sends the follower back to the slow one for the rest of the fetch: 68 and 69 s. `Paces.missed` gives that host a rate of 0, and it is never timed again. Let that mark lapse.
- **If the slow host's whole uplink is slow** (`--control --uplink`), it also fetches slowly, passes bytes on as they come, and is never timed: 68 and 72 s, though the host ahead of it could send faster.

## What held

- **A head's copy.** `soak-cut-streams.py`: 1,922 resumes with no client's copy, in 539 answers of a tiny Llama, equalled their uncut resends. They had four APIs, stop strings, choices, log probabilities, tools, schemas and thinking.
  Gateways of both releases took part, and one run had 0.14.0's hosts and loader. 233 bills matched. Another tenant or body always got 422, about 180 times each.
- **Bills of cut streams.** `soak-bills-of-cut-streams.py`: 572 requests and 1,590 resumes, with limits, flex work and three reloads. One of two runs had killed gateways and stages, and a gateway of 0.14.0. No text or bill was wrong.
- **Lowered limits.** `lowered-limits-and-resumes.py`: 20 of 22 streams finished, all rightly. Two flex streams still waited for the plan's three sessions after 110 s, and the same two finished when they ran alone.
- **The ledger.** `soak-busy-ledger.py`: 9,526 requests in about a minute, with a killed and paused loader and restarted nodes. Tokens and rows were exact.
- **Standby loaders.** On etcd, with a stale folder on the others, lost disks, a failover and a rollback, also with 0.14.0 on the other two loaders (`--calm`, `--old-leader`).
- **Earlier testers' scripts.** One run each passed for the read-only member, the old command's `recover`, both amendments, the slow canary and a single move. A survivor that the loader had seen can be forgotten.
- **A storm** of 754 requests on etcd, with `record2`'s checker. It flagged only three resumes that got 410 in the rollback of their canary, which http.md states.

## Leads

- `forget` of a survivor that the backup does not know works, but prints "no agent named h2 is known".
- Not tried: expiry under a backlog, the wait of `5bcee44b`, unreadable copies (`1f2d6be4`), `fc4078f0` on PostgreSQL, and 0.14.0's hosts with a standby loader's folder.
  The soaks had flex work in drains, but did not show that a promoted session gave way.
