# Finds: the fixes to loads (0c5669a5)

Paths are under src/ringserve/loader. Run each script with `RINGSERVE` set. `rig.py` is an earlier tester's. "Before" is 780bd9d8.

## 1. Regression: after `--keep-hosts`, a `replace` dismisses another host, the ring's only sound spare
`replace-dismisses-another-spare.py`. F11, and so F7. 3 of 3; the control passed. **It does not show before** (0 of 2).
- **Shows:** the plan is h1, h2 with the standby h3. h2 is lost, h3 takes over, and h2 returns and "is a standby". A reload has `--keep-hosts`.
  The operator runs `replace h3 --with h7`, and switches h3 off. h2 is now no standby. Neither the command nor `history` says so, and `status` shows
  no `no_standby`. When h1 is lost, its stream ends in `stalled`, while h2 is idle and sound. Before, h2 took over.
- **Cause:** `standbys.dismiss_unplanned` (8231a3fe). The `replace` forwards `replaced[h2]` to h7, which is neither in the written plan (`heirs`) nor a
  standby (`has_left`). So h2 is struck from the running plan's list, though no new plan has dropped it.
- **Fix:** do not dismiss a host that a wanted target's plan in force lists as a standby.

## 2. Regression: after a cancelled load, `rollback` skips the good weights
`rollback-skips-the-good-weights.py`. G11. Commands only. 4 of 4; both controls passed. **It does not show before** (0 of 3).
- **Shows:** load A and B on two rings. A swap to C serves on east, while B drains on west. Load D, and cancel it with `unload`. C still serves.
  `rollback` exits 0 and loads A, two releases back. Before, or without D, it loads B.
- **Cause:** `ways_back.after_outcome` (059bd612) asks only whether the unloaded D has served. C has, so the loader's return to B is a true rollback,
  but `previous` is put back to A.
- **Fix:** count a load as only cancelled if no generation after `good` with other weights has served.

## 3. Unloaded weights start again after a cancelled swap (the core's first lead)
`unloaded-weights-start-again.py`. G13. Commands only. 2 of 2; the control passed. **It shows before too** (1 run).
- **Shows:** generation 1 drains for a swap to 2. `unload 2` and then `unload 1` both exit 0. Generation 3, which nobody named, then starts with
  1's weights, and serves. With the two commands in the other order, nothing serves.
- **Cause:** the first `unload` makes the loader save 1 again as 3. `ways_back.after_unload` clears only pointers to the unloaded number or earlier
  ones, and `is_named_since` takes the loader's own load for an operator's.
- **Fix:** let an `unload` also end a load that the loader saved as a copy of it, if that has not served.

## 4. After a failed swap and a change of plan, `rollback` reloads the serving weights (second lead; minor)
`rollback-after-a-failed-swap-and-a-new-plan.py`. G11. 2 of 2; the control passed. **It shows before too** (1 run).
- **Shows:** load A and B. A swap to C fails, and the loader restores B as 4. Load B with another `cache_rows`. `rollback` exits 0 with "generation 6 is
  saved, as a rollback to generation 4", and swaps B for B, with a swap's outage. By reloads.md it should give A ("passes over loads that changed
  only the plan") or do nothing ("A second rollback changes nothing").
- **Cause:** `intent.fall_back` points `previous` at B itself, so `_changes_only_the_plan` is false, and `settle` leaves `previous` at 4.

## 5. Two models share a standby, and the returned host stands by for only one (third lead; minor)
`shared-standby-returns-to-one-model-only.py`. F11. 2 of 2; the control passed. **It shows before too** (1 run).
- **Shows:** as the core's find 3, with the same cause. The second model's stream ends in `stalled` while h2 is idle.
- That model's plan never names h2, so F8 may forbid the move. Then only failures.md needs a sentence.

## 6. After `--keep-hosts` and four takeovers, the written plan is refused (minor)
`plan-is-refused-after-four-takeovers.py`. F11 ("plans naming it still load"). 2 of 2; the control passed. **It shows before too** (1 run).
- **Shows:** s1 and s2 stand in for h1 and h2. h1 returns, and a reload has `--keep-hosts`. s2 is lost to h1, and then h1 to s2. A load of the plan
  exits 1 with "names host h2, which s2 has replaced, and which is still silent", though each lost host has a sound standby.
- **Cause (from reading):** `replaced` now gives s2 for both hosts, and `placements.as_placed` tries no other. 059bd612 mends this only while the written
  plan names the lost hosts: the control's sequence was refused before.

## What held
- Three random sequences with one standby (190 steps): lost hosts under a stream, loads, `--keep-hosts`, `--amend`, canaries, rollbacks and loader kills.
  Two of three with two standbys held too.
- Eight scenes of a swap, on both programs: plain; a gateway stopped, killed or paused; a crashed head or other agent; a paused loader.
  No stream failed. Before, both crashes cut theirs.
- Two loaders on PostgreSQL behind HAProxy (round robin, TCP checks). A load after the leader's pause took 28 to 29 s, against 56 to 57 s before.
- These runs checked exit codes, placement and streams' errors, but not tokens or bills.

## Leads
- The third sequence with two standbys lost a stream at step 43 (once, not reduced, not run before). It had a canary of the written plan that gave h2
  "stages again", `abort`, `rollback`, `--keep-hosts`, a loader kill, and then lost hosts. The canary may have taken h2 out of `given_up`.
- With three loaders behind that balancer and one hung, `status` at times fails, on both programs.
- Not run: `drains.is_stuck` with a head and a gateway cut off together, `device_gb`, and simultaneous commands.
