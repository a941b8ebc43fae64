# Finds: the core (b53a1cce)

No run gave a wrong token. Paths are under src/ringserve. Run each script with the project's Python and `RINGSERVE` set.
Find 1 needs root, network namespaces, aiohttp and a C compiler. Finds 3 and 5 need root, loop devices and `mkfs.ext4`.
`rig.py`, `books.py`, `power.py`, `cluster.py`, `oracle.py`, `load.py` and `check.py` are earlier testers'.

## 1. After a short cut between a gateway and a head, a request's own prompt is billed as cached
`cut-link-bills-own-prompt-as-cached.py`. B7, and usage.md ("It counts only what other requests had computed"). One ordinary fault.
3 of 3, and 3 of 3 with `--reset`; all 3 controls passed.
- **Shows:** the cluster's only request has 16,002 prompt tokens, no key and no resend. There are two rings, and the gateway is cut off from the
  busy head for 8 s. The complete report has about 8,200 `cached_tokens`, and about 7,800 `rows` in place of 16,006.
  With one ring it takes a 3 s cut that ends in a reset (`--reset`). There, plain cuts of 8, 25 and 45 s were billed exactly.
- **Cause:** the gateway knows a request's own rows only from the head's `Reading` messages (`Epoch._tell_of_prompts`). The head reads on
  during the cut, and those messages die with the link. The request returns to that ring, and `Request.note_first_token` takes off too little.
  The ledger has the ranges, but `Request._cached` (usage/accounting.py) ignores own attempts for `Sending.FIRST`, and makes them repeats.
  This is a hole in the fix of `own-prefill-billed-as-cached`, and is not the known hedge.
- **Fix:** have the head remember for a while how far it read each request id, and say so at a replay. Or take the rows off in the ledger.

## 2. A list of prompts is billed its own rows as cached, by an amount that depends on timing
`list-bills-its-own-rows-as-cached.py`. The same sentence of usage.md. Plain use. It was a lead of `fixes-store`. 3 of 3; the control passed.
- **Shows:** a new cluster's first request is 8 prompts with a common opening, as few-shot evaluations send. It is billed 13,616, 13,728 or
  13,808 cached tokens of 16,008, though no other request exists. `rows` agrees with the formula.
- **Cause:** later prompts of a `Group` find the earlier ones' blocks, and own rows are tracked for each choice alone (`Draft.read`).
- **Fix:** perhaps only the manual is wrong. Say that a list's other prompts count as other requests.

## 3. After a power cut, key logs that lost their end pass for whole, and a key gets a second answer and bill
`power-cut-key-logs-pass-for-whole.py`. F13, S12, and guarantees.md ("A key is saved before the first token leaves").
A power cut that also kills the loader's disk. 3 of 3; the control (disks flushed first) passed.
- **Shows:** both gateways lose power 8 s after a keyed answer, and keep their disks. After `recover`, `status` has no `keys_awaited`.
  The resend gets a new completion id, and usage bills both.
- **How new:** the stated limit covers a key that the store and both gateways lose. But it does not say that sound disks can lose one,
  and the known issues name only a lone gateway's lost disk and a deleted `keys/`. Every other loss of a log gives 503 until `forget`.
- **Cause:** `KeyLog.try_add` (gateway/key_log.py) never syncs, while `begun` is durable. `begun_in` does not notice a reboot, as the usage log does.
- **Fix:** sync each batch, which is on a thread already. Or leave a `.hole` at a start after an unclean end in another boot.

## 4. `rollback` starts unloaded weights, if a load of them was under way at the unload and was then cancelled
`unloaded-weights-return-after-a-cancelled-load.py`. G13. Commands only. 2 of 2, and 2 of 2 with `--canary`; both controls passed.
- **Shows:** generations 1 and 2 have the same weights, and so has 3, which is pending or a canary. The operator ends them all: `unload 2`, then
  `unload 3` or `abort 3`. A bare `rollback` exits 0, and those weights answer again. In the other order it is refused.
- **Cause:** `ways_back.after_unload` keeps `previous` at the first unload (`is_named_since`). The second clears nothing, since 3 never served,
  and `abort` never calls it.
- **Fix:** clear ways back that have the unloaded weights even then. The later load is named by itself, and needs none of them.

## 5. A power cut soon after a completed load loses the fetched weights
`power-cut-loses-a-completed-load.py`. B4. A power cut, with the source gone. It was a lead of `operator`. 3 of 3; the control and `--source` passed.
- **Shows:** `load` from a web server exits 0, and the server is switched off. The hosts lose power 10 s later, and keep their disks.
  90 s after their return nothing serves, and `status` has `fetch_failing`. With the source still on, they fetch again and serve.
- **Cause:** `Arrival._write` and `Depot` (weights/) never sync. The manual does not say how long the source must stay.
- **Fix:** sync a share's files and folders before it is reported whole.

## 6. Cancelling a rollback erases the way back (minor)
`cancelled-rollback-loses-the-way-back.py`. reloads.md ("Unloading a generation that never served only cancels that load"). 2 of 2; the control passed.
- **Shows:** load A, load B, `rollback --no-wait`, and `unload` that generation before it serves. `rollback` then exits 1 with "no earlier load",
  and B serves on. `status` does say that B was given up.
- **Cause:** `intent.roll_back` points `good` and `previous` at the new number, and `intent.unload` clears both.
- **Fix:** when a rollback that never served is unloaded, set `previous` to its `rolls_back`.

## What held

| Run | Size | Faults |
|---|---|---|
| `load.py blackout,storm --ext4 1 --rings 2 --small 1` | 2,199 requests | 19 power cuts of a node that dropped unsynced writes; kills, cuts, old and empty disks |
| `load.py paused,slow,crash,operators` | 2,499 requests | A paused host, a slow stage and a loader's crash; three operators at once |
| `load.py blackout,storm` with two models, `swap` and fetched weights | 1,538 requests | 22 such power cuts; pauses, kills, old and empty disks |
| `real2.py`, 4 runs: a tiny Llama, lists, scores, keyed cancels and resends, a small cache | 2,867 answers, all equal to the calm cluster's and billed by the formula | 61 |
| `every.py`: a resume after every event, on four APIs, with calls, thinking, stops and log probabilities | 17,781 resumes of 1,593 streams, all exact | None |

`check.py` raised these flags, none of them a new bug:
- 31 bills were inexact in the two runs with power cuts, and 6 had another cached count. `gaps.py` shows that each lies in a named gap.
- Its rule "U4 the cached count" is from before 0.9.0. `gaps.py` has today's.
- Keyed requests got `stream_resumed` (as racing twins do), and one resume got 410 while swaps superseded each other. Neither was traced further.

`check.py --plant` caught 29 of 30 corruptions. It missed a revived generation, so the records say little about S8 and G13.

| Group | Checked and held, often only in part | Broken | Not checked |
|---|---|---|---|
| B | B1, B2, B5, B6, B8-B11 | B4 (5), B7 (1) | B3, B12-B15 |
| A | A1-A5, A7; A8, A12 and A17 only as unchanged by faults and resumes | | The rest |
| G | G1, G3, G6, G8, G11, G12, G14, G17, G20 | G13 (4), reloads.md (6) | G2, G4, G5, G7, G9, G10, G15, G16, G18, G19 |
| W, S | W3, W10, S1, S8 (numbers) | S12 (3) | The rest |
| F | F1, F3, F7, F8, F12, F14, F16 | F13 (3) | The rest |
| U | U1 (the formula), U2-U4, U6-U8, U11 | The meaning of `cached_tokens` (1, 2) | U5, U9, U10, U12 |
| O, X | O2, O3, X10 | | The rest |

## Leads

From reading; not run.
- `Answers._start_over` drops `Draft.read`. A request that stalls while another load is coming, and then returns to its old ring, should be billed as in find 1.
- After the loader's own rollback, `previous` has the serving weights. So after a later load that changes only the plan, `rollback` should exit 0 and keep them.
- `Held` has one cached count. A resumed list whose first gateway's word was lost would settle all of it on choice 0.
- `hub._record` does not sync, so after a power cut `HF_HUB_OFFLINE=1` may mean an older revision, or none.
- Not tried: clocks, the hour's and the day's boundary, expiry of details, upgrades, btrfs, and power cuts of PostgreSQL.
