# Finds: the fixes to weights and loads (4c03c67d, repeated on 4be9bbef)

Paths are under `src/ringserve/`. Each find showed in 3 of 3 runs, and its control passed 1 of 1. "Old" is 0c798839 (1 run each).
The scripts share `rig.py`, `scene.py`, `desk.py` and `sources.py`.

## 1. After `check`, `load` sees a shard change and still serves half of each release
`upload-during-load-after-check.py`. W2, and weights.md: "It refuses a model whose files change while it reads them". No fault.
- **Shows:** `check` caches a URL with no manifest. `load` begins, and only then does an upload replace shard 1. `load` exits 0,
  and 10 of 10 answers are neither v1's nor v2's. Without the `check`, the same upload is refused.
- **Cause:** `_Download.run` (backends/download.py) tries again if `changed <= self._reused`, even when the ETag changed between
  this command's own two looks. The second try falls between two files of the upload, as the comment below it warns.
- **Fix:** try again only if the version is the same at both looks and only the bytes differ from the cache's.
- **Old:** the script exits 2, since there is no second look to hook. By reading, it pins the cached v1 with this timing, and
  mixes with another (outside 2).

## 2. `unload` of a swap that never served ends the whole model, if the swap kept the weights (regression)
`unload-of-a-swap-ends-the-model.py`. G10, G11. No fault.
- **Shows:** v1, then v2, on one ring. A swap that only re-splits v2's layers is draining the ring. The operator cancels it with
  `unload 3`: "generation 3 is retired", and no other word. Nothing comes back (503, 15 s after the drain), and `rollback` then loads **v1**.
  If the swap brings other weights, v2 returns by itself.
- **Cause:** `after_unload` (loader/ways_back.py) clears `good` unless one of its rings is SERVING. By reading, the same command a
  moment earlier, or with two rings, leaves v2 serving. G13 can be read to ask for this, but the result then hangs on timing.
- **Fix:** reject earlier loads of the same bytes only if the unloaded generation has served.
- **Old:** right.

## 3. `rollback` exits 0 and keeps the bad weights, if a load that changed only the plan is held, pending or has failed
`rollback-keeps-bad-weights.py` (one fault), and `--canary` (3 of 3) or `--pending` (2 of 2) with no fault. G11, G12, and the new
"The default passes over loads that changed only the plan".
- **Shows:** load good; load bad; load bad on more hosts; `rollback`. If the third load settled, good returns. Otherwise it is
  "a rollback to generation 2", bad serves on, and no further `rollback` without a number reaches good.
  The failed swap's case is arguably covered by "A second rollback changes nothing, also if the first was the loader's own".
- **Cause:** `way_back` and `fall_back` (loader/intent.py) still compare `release`, not bytes, and `previous` is overwritten.
  By reading, the good weights then leave `keep` too.
- **Fix:** compare bytes in both, or keep `previous` when what is rejected has the same bytes; else narrow the sentence.
- **Old:** shows too (default and `--canary`).

## 4. `load --manifest` misses a stale manifest when `model` is a symbolic link that was switched
`stale-manifest-behind-a-link.py`. weights.md: it "refuses a stale one... the same for `--manifest FILE`, if it can reach the model". No fault.
- **Shows:** `current` goes from v1 to v2. `load --manifest` exits 0, "already has this plan and these weights", and v1 answers.
- **Cause:** `_visible_change` (protocol/plan/file.py) looks at `given.folder`, which was resolved when the manifest was made.
- **Fix:** resolve the plan's `model` now, and compare that folder if it exists, as `hub.has_moved` does for a name.
- **Old:** shows too; it compared nothing.

## 5. A load's `drain_s` no longer bounds the canary that it withdraws (regression)
`withdrawn-canary-ignores-drain-limit.py`. G20, plans.md ("The longest drain"). No fault.
- **Shows:** a long answer runs on a canary. A swap with `drain_s = 2` had not begun after 30 s: "about 2 min 33 s left".
  The old weights serve meanwhile.
- **Cause:** `limit_s` (loader/drains.py) takes the canary's own plan even after a later load has withdrawn it.
- **Fix:** use `want`'s plan if `want` is newer than the canary.
- **Old:** right, in 3 s.

## 6. A right manifest is refused if the command's machine has something else at that path (regression)
`manifest-refused-beside-other-folder.py`. W6. No fault.
- **Shows:** every node has the manifest's weights. The command's machine has Git LFS pointers there (or, `--older`, last week's
  weights; 1 run). `load --manifest` exits 1, "has changed since... make that again". Making it again where the weights are would give the same digests.
- **Cause:** `_visible_change` takes any local folder of that path for the source.
- **Fix:** treat pointers as out of reach, and name the folder and machine in the error. `--older` may be a fair refusal.
- **Old:** right.

## 7. `load` of the plan that an amendment is moving to makes a new generation (regression; perhaps meant)
`load-during-move-does-not-join.py`. G5, O4, commands.md ("already loading or serving, it joins"). No fault.
- **Shows:** `load b.toml --amend --no-wait`, then `load b.toml`: generation 2, which swaps the only ring.
- **Cause:** `repeated` (loader/sameness.py) joins nothing during any operator's move, even one to this very plan.
- **Fix:** wait for the move to end, and then judge.
- **Old:** generation 1 stays.

## 8. With `--manifest`, a command waits 42 to 44 s in silence for a source that it cannot reach (regression, mild)
`manifest-waits-for-unreachable-source.py`. W6. The command's connections to the source hang, as behind a firewall.
- **Cause:** `_visible_change` uses the usual timeouts and three retries. It then exits 0, with no word that nothing was compared.
- **Fix:** one short probe, and a note. **Old:** under 1 s.

## Changed assertions
| Test | Verdict |
|---|---|
| `test_a_standby_with_other_weights...` (test_moves.py) | **Reversed.** A standby with *wrong bytes* failed the load, and now gives a note. The guide speaks only of one that "cannot fetch". |
| `test_a_url_is_read_once_until_it_changes` | **Weaker.** It now sets content ETags. With the old ETags, as nginx's, the model is read again each time (documented). |
| `test_a_published_manifest_saves_the_download...` | **Slightly weaker.** It no longer wants the tensor's name. |
| `test_hosts_ahead_with_no_access_hold_nobody_up` (new, changed in ce896e6b) | **Weaker.** The `refused` case and the 200 layers are gone, which showed the wait for each piece. A unit test of `idle_s` stands in. |
| `test_a_model_that_was_unloaded_returns_only_when_it_is_named` | As strict, with another refusal. It no longer shows that n's default has no way back. |
| `test_unloaded_weights_are_no_default...` | Changed on purpose (commands 10), and exact. |
| `test_an_added_ring_that_fails...` | Stricter. |
| `test_an_amendment_from_a_newer_release...`, `test_an_id_gets_no_second_answer...`, the safeguards' entries | As strict. |
| `rot` in test_status.py, test_reloads.py, test_loads.py | The same assertions, with damage shaped to pass the new check. |
| `check_rest` (small_world.py), `test_a_load_onto_drained_hosts_alone...` (d73a25b2) | Stricter. |

d73a25b2 adds to reloads.md that a load continues without a standby that "cannot get the weights".

## What held (4be9bbef)
- 29 of 29 loads on 5 hosts, from a folder or a source that refused a tenth of its requests, each with a node killed or paused.
  All 1,769 answers matched `reference` for their generation. No partitions were tried.
- The commands tester's `week.py`, 54 steps with kills.
- Two random runs of 110 s of canaries, amendments, drains and loader kills. Three of four earlier runs, on 4c03c67d, ended on what look
  like commands 2 and K44, which d73a25b2 addresses.
- 16 ways to drain or switch off a ring in mid-load: none hung, and no failed load's weights answered later.

## Leads
- An amendment whose old and new rings are both drained meanwhile, with the new host off, exits 1 but "waits for `ringserve undrain`" (once).
- One 17 s stall of the source made it send 1.44 copies to 5 hosts, against 1.04 before (once each). A longer chain may be worse (W4).
- By reading: `unload` of a *failed* load of the previous weights also erases the default of `rollback` (find 2's cause).
- By reading: with no manifest, a bucket is now asked for each optional file, so a policy that gives 403 for missing keys fails the load.
- By reading: `swap_stops_all` is true of no rings, so `check` predicts an outage for any swap while the model is down.
- Not run: S3, GCS, the hub, full disks, mirrors with different releases.
