# Finds: the last fixes, again (6cf6d9bf)

"Before" is c3fd1735. `PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`.

## Changes to existing tests (by reading)
| Commit | Test | Verdict |
|---|---|---|
| e391de71 | `list-bills-its-own-rows-as-cached-strict.py` for its original | **Sound, and stricter.** The original wants 0 cached. That sentence (0cb5941c) is in the manual of neither 0.8.0 (0c798839) nor 0.9.0 (780bd9d8), which counts "other prompts of its list". The new one wants exact cached, rows and repeated rows, in answer and ledger, for three lists |
| 25147801 | `test_a_ring_s_first_request_has_no_cached_tokens_...`, deleted | **Sound**, for the same reason. Its successor wants the exact count, rows and answers |
| e391de71 | `test_lending.py` | Only adds cases |
| 732f4966 | `test_no_row_is_spilled_while_the_last_flag_is_still_being_removed`, replaced | **Sound.** It demanded a wait that breaks "a stage serves on while its disk stalls". What it guarded, a flag that outlives a kill, is now asserted directly |
| 732f4966 | `world.py`, `Stage.mend`, the safeguard's text, `spilled-rows-vanish.py` | **Sound.** The fake agent now confirms nothing while stalled, as the real one. The script only gains a default |
| 6cf6d9bf | `test_a_host_goes_if_its_disk_alone_has_long_been_stalled` | **Sound.** It demanded the move with no load, which was the regression. Same table, now during a load; a new test covers the idle case |
| 6cf6d9bf | `test_a_head_that_cannot_store_...`, `test_a_host_is_no_standby_until_...` | **Sound.** Only the set-up changed; the assertions are the same |
| 3da53cb7 | `test_a_loader_unloads_when_its_btrfs_is_full` | **Stricter.** The old case stays, and one is added |

## Finds
None.

## Passed, on real processes (the machine's load was 60 to 110, so times are rough)
- The strict script: 14,000 cached and 2,032 rows, three times.
- 722 random branching lists, with `n`, 270 abandoned tries and keyed resends. Two of three runs had reloads, kills and pauses, one on a cache of 2,000 rows.
  No hang. Every bill and row count was exact, and 691 sampled prompts equalled their lone answers. In the small cache 8 cached counts differed from the ideal, as evictions allow.
- Bursts of 128-prompt lists (one opening, even trees, long openings), and lists among 12 to 40 closed loops: nobody starved, and times were like those before.
  On a cache of 4,000 rows, lists took a median of 26 to 36 s with no 429; before, 16 to 26 s with most tries refused.
- An ext4 that keeps freezing, also out of inodes, with kills of stage, agent or both: exact rows and no false gap. Emptying the spills of a stage that was behind gave a gap each time.
  A disk cleared after traffic had ended left no gap either.
- A frozen disk with: the other host lost, `replace`, swap, overlap, rollback, canary, amendments, drain, unload and load. All ended, with no gap.
  A stage killed on the frozen host left the ring silent for 11.5 s, within the manual's 15 s.
- `upgraded-loader-still-dies-on-a-full-btrfs.py`, with c3fd1735 as the old program.

## Not run
Lists with `echo` or real models, several tenants, lenders in the host tier, btrfs under a stage, and a backup that reads while an old index is replaced.
