# Finds: the core (780bd9d8)

Paths are under src/ringserve. Run each script with `RINGSERVE` set. `rig.py` is an earlier tester's.

## 1. After a cancelled swap, `rollback` exits 0 and keeps the bad weights
`cancelled-swap-makes-rollback-keep-bad-weights.py`. G11, G12, and reloads.md ("The default passes over loads that changed only the plan";
"Unloading a generation that never served only cancels that load"). Commands only, with no fault. 3 of 3; both controls passed.
- **Shows:** load A, and then B. Begin a `swap` that changes only `cache_rows`, and `unload` it while the old ring drains, as an operator would
  who sees the outage. The loader brings B back as generation 4. `rollback` then exits 0 with "generation 4 is a rollback to generation 2 already",
  and B serves on. No load had failed, and nobody had rolled back. If the swap is cancelled before its drain, `rollback` gives A (1 run).
- **Cause:** `unload` has already emptied `want` when `rollout._fall_back` runs. So `intent.fall_back(disturbed=True)` points `previous` at
  the new number, and `ways_back.after_outcome`, which asks whether `before.want` changed only the plan, finds `None` and does not restore it.
- **Fix:** keep `previous` when falling back from an unloaded generation that never served.
- **Meanwhile:** `rollback N`.
- **Age:** 0c798839 does the same (1 run). It is a hole in 0.9.0's rule for loads that change only the plan.

## 2. `load --keep-hosts` drops the ring's only standby, and the next lost host cuts its streams
`keep-hosts-drops-the-only-standby.py`. F11, and so F7. Hosts fail one at a time, between ordinary reloads. 3 of 3; both controls passed.
0c798839 does the same (1 run).
- **Shows:** the plan is h1, h2, h3 with the standby h4. h3 is lost, h4 takes over, and h3 returns as the standby. h1 is lost, and h3 takes over.
  A load of the plan places h4, h2, h3, and h1 returns as the standby. The next load has `--keep-hosts`. It exits 0 with no note, but h1 is no
  standby any more, and does not become one again, even once the ring is down. `status` does show `no_standby`. When h2 is lost, the
  stream ends in `stalled` while h1 is idle and sound. A host that returns only after that load is not taken either (2 of 4 random sequences,
  one of them through `--amend`).
- **Cause:** `placements.as_placed` gives h1's stages to h4, but `state.replaced[h1]` still says h3, which is an ordinary host of the plan again.
  The next plan does not name h1, so `as_placed` (`freed`) and `standbys.has_left` go by `replaced` alone, and find that h3 is no stand-in.
- **Fix:** update `replaced` when a load or an amendment substitutes another standby.
- **Meanwhile:** load the plan without `--keep-hosts`.

## 3. Once a shared standby is used, the returned host stands by for only one of the rings (minor)
`shared-standby-returns-to-one-ring-only.py`. F11 ("It becomes a standby"), with "Several rings can share a standby". 3 of 3; the control passed.
- **Shows:** east and west share h5. East loses h2, h5 takes over, and h2 returns and "is a standby". West then loses h4, and stays down while
  h2 is idle. `status` does show `no_standby` for west. East still answers.
- **Cause:** `standbys.has_left` needs `replacement in ring.hosts`, so `recovered.advance` adds the host only to its own ring's list.
- **Fix:** add it to each ring of the plan that names the standby. This may be meant, and then failures.md should say so.

## What held

The records used the load script and checker of `second/core`. No run gave a wrong token, a second answer to a key or a double bill.

| Run | Requests | Faults and changes |
|---|---|---|
| The brief's three failures, under 800 sessions on 12 stages | 22,352 | A 20 s pause in a reload, a 5x stage, 3 loader kills. No flag |
| A small cache and host tier, overloaded | 2,103 | 44 faults, with ledger kills |
| Long answers in drains, overloaded | 969 | 20 faults |
| The replicated store | 1,012 | Lost primaries, cuts and empty disks. No flag |
| A lost or restored store | 684 | 5 recoveries |
| Power cuts, an island, no loader, three operators | 1,026 | No flag; 7 short bills, each in a named gap |
| A tiny Llama | 937 answers | 19 faults; all answers and bills exact |
| `matrix.py` | 54 answers | 8 scenes of a drain and a fault; all finished |
| Two runs of 25 minutes with `--keep 1000`, across a full hour | 2,958, with resends | Kills, 54 exports, and resends around the horizon |

- The flags were `overloaded` after a 200 or on a resume, one wait of 144 s in a full cache under faults, the cached count of an id that left before its
  first token (known), 410s in a one-ring swap (a stated limit), and slow answers and drains that outlasted the harness's limits. Only samples of each were read.
- Three tenants' exports did not add up to their totals. Two had resumes that were still running at the end. The third fits rows listed under `#` and a hash,
  after a gateway's death in a tenant's first prefill. The manual allows that, and such an export stayed unchanged in 3 of 3 runs.
- `check.py --plant` caught 28 of 30 in the replicated store's record. The other two need a complete report, which that record lacks.
- **Covered, often only in part:** B1, B2, B4-B11, B13 (not its speed); A1, A2, A4, A5, A7; G1, G3, G6, G8, G11-G14, G20; W10; S1, S3, S4, S7, S8;
  F1, F3, F7, F8, F11-F14; U1-U4, U6-U8, U11, U12; O2, O3; X10. **No other promise was checked.**

## Leads (not run)
- After a swap is cancelled or fails, the loader saves the old weights under a new number. An `unload` of the old, draining generation should then
  not stop them, since `is_named_since` takes the loader's own load for an operator's (G13).
- After the loader's own rollback, a load that changes only the plan should make `rollback` keep the serving weights.
- Two models that share a standby should lose streams as in find 3.
- Clocks, the day's boundary, expiry of keys, tenants' limits under faults, `dead_rings`, `forget` and upgrades.
