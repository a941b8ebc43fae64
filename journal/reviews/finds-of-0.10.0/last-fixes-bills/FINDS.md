# Finds: the last fixes for lists, bills and btrfs (be92ba59)

"Before" is c3fd1735. `PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`.

## 1. Lists whose prompts share an opening overload a ring that is three quarters idle (new with 25147801)
`lists-with-an-opening-overload-an-idle-ring.py`. **Plain use, no fault: delays and 429s.** No wrong answer or bill. It breaks the first-token target,
and the rule that a 429 is for a queue that the ring could not read in `queue_s`.
- 12 stages with the Tessaly example's delays. 8 lists a second, each of 40 prompts of 20 tokens, of which the first 16 are the list's own opening.
- **Got:** a median of 14.6 s, and 37 of 200 lists get 429. The tenant's plain calls wait up to 18.6 s. With no keys, that is every client.
- **Before, and in the control** (which runs 4 times the rows): all 200, in 0.5 s. Plain calls take at most 0.6 s.
- **Runs:** 2 of 2 (14.4 s and 35 refusals in the second). With `QUESTIONS=16` it passes, in 0.3 s. A burst of 30 such lists took 6.4 s, against 2.4 s before.
- **Cause:** borrowers that wait for a lender in flight stay in the tenant's queue, and `TenantQueue.front` (head/waiting.py) shows only its first
  `LOOK_AHEAD` (32). So nothing behind them starts, and a tenant gets one such list for each trip round the ring.
- **Fix:** let `front` pass over sessions whose `runs_first` has sent the lent rows, or undo the commit.

## 2. A list of variants of one text takes a trip round the ring for each prompt (new with 25147801)
`list-of-variants-takes-a-trip-for-each-prompt.py`. **Plain use: a delay.** The journal names this cost, unmeasured; the manual does not.
- 100 prompts of 1,600 tokens, each with another sentence masked, from first to last, on an idle ring as above.
- **Got:** 24.1 s. **Before:** 7.2 s. The same prompts in reverse order (the control): 6.0 s, with the same cached count.
  On a slower ring of 4 stages: 36.3 s against 6.5 s. Beside other work on the same cores: 34.7 s against 18.0 s.
- **Cause:** `name_lenders` makes each prompt borrow from the one before, so the chain is 99 long. Mending find 1 would not shorten it.
- **Fix:** choose as lender the prompt that shares most with the rest, or bound the depth.

## 3. An upgraded loader still dies on a full btrfs, if the old one did not stop in order (a1e405b3 is incomplete)
`upgraded-loader-still-dies-on-a-full-btrfs.py` (root; `RINGSERVE_OLD` is 0.9.0). B5. **Not worse than before**, where it shows too.
- The loader of 0.9.0 is killed, as this very bug kills it. Upgrade, and fill the disk.
- **Got:** SIGBUS after each of three starts, and `unload --timeout 20` exits 124. 2 of 2. After an orderly stop (2 runs), or with a new store, it passes.
- **Cause:** "its log and index are made anew at a start" holds only after an orderly close. `lsattr` shows that the old `-shm` and `-wal` keep copy-on-write.
- **Fix:** under the lock, delete a `-shm` for which `in_place.is_lacking`. **Meanwhile:** stop the new loader in order once.

## Passed
- Random branching lists with `n`, abandoned tries and resends, on caches of 1,000 to 20,000 rows; two of three runs had kills, pauses and moves.
  191 answers equalled the reference, and each one's bill and rows were exact. No hang. A deep list beside streams left their gaps at 0.4 s.
- `bills-soak.py` with lists, through an upgrade and a restore. From 0.9.0: clean, 317 answers. From 0.8.0: no export changed, but 22 resends stated
  another cached count than their bill. Their ids have no count, so I take them for the known bug of 0.8.0's ids.
- `late-log-of-a-restarted-gateway.py` now passes. So does an export of 0.9.0 through an upgrade and two restores with its nodes away.
- `recover` with half of the nodes: the bills are right. Until the first `--accept`, running hosts are listed as "did not report",
  and accepting those gaps then exits 1 ("there is no gap"). Before, they were not listed.
- d489ab09: a tenant at its limit on two gateways, through three reloads to another head, with the old head paused or killed. No hang, and an exact bill.

## Not run
d8b866fa was only read. Authors in the host tier, real models, `echo` with lists, PostgreSQL, a recovery with no backup, and btrfs with snapshots.

## Changes to existing tests (by reading)
| Commit | Test | Verdict |
|---|---|---|
| 25147801 | `test_a_ring_s_first_request_has_no_cached_tokens_though_its_prompts_begin_alike`, deleted | **Sound.** It was wrong: the manual already counted "other prompts of its list". Its successor asks for an exact count, rows and answers |
| 678deb67 | `test_a_prefill_that_the_head_has_forgotten_...` | **Stricter.** Both old cases remain, with no xfail, among 12 |
| 678deb67 | `test_a_log_that_is_away_from_one_restore_to_the_next_is_in_one_bill` | **Sound.** The assertion is the same, and the xfail went. It gained `books.witness()`, which real exports do |
| 678deb67 | `test_a_late_log_that_is_first_to_reach_a_restored_loader_...` | **Sound.** It no longer waits for the log before the gateways return, which the fix forbids. The last assertion is the same, and it gained a case. What remains has an xfail |
| d8b866fa | `test_rollback_passes_over_a_change_of_plan_that_follows_a_failed_swap` | **Stricter.** It checks `previous` during the change of plan, and then what a real rollback serves |
| d489ab09 | `test_a_gateway_refuses_only_for_sessions_whose_end_it_has_not_heard_of` | **Sound.** The same outcomes, with no xfail. A refusal may now come 1 s later, which is the fix |
| others | 6b13178a, a1e405b3, be92ba59 | They only add tests |

678deb67 dropped `test_a_resend_by_an_earlier_release_s_id_states_the_first_count` from its row in known-issues.md, though it is still an xfail.
