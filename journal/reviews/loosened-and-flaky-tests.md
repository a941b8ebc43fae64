# Loosened and flaky tests

A model that wrote none of these tests went through them for 0.9.0, on three cores. The K numbers are those of the round's list of known bugs.
It changed no product code. No old script showed its bug again. Five bounds did not hold. A second model then fixed one, and a cause of K79. Four remain expected failures, and one test may still fail on a starved core.

**Not done here:** K53 (three clean runs of the whole suite) and K65 (10,000 fresh seeds). K9 had been done.

## Sixteen scripts that could no longer set their scene

Fifteen got a new scene, by [this patch](older-finds.patch), and each then passed once on real processes. No verdict's expression changed. Their controls
and other triggers were not run. The last column is the project's own test, mostly of a core.

| Script | New scene | Result | Test |
|---|---|---|---|
| `amend-reports-success` | A file takes the place of the host's fetched weights | The amendment exits 1 | `test_an_amendment_whose_ring_has_not_started_does_not_succeed_beside_another_load` |
| `failed-load-after-swap` | The same | The old weights serve | `test_a_load_that_fails_after_another_has_stopped_the_last_ring_is_undone` |
| `failed-load-strands` | The same | It is amended, and rolled back to | `test_a_load_that_took_over_outlives_a_later_one_that_fails` |
| `failed-replace` | The same | The canary is promoted on its own hosts | `test_a_ring_that_waits_does_not_move_to_a_host_without_its_weights` |
| `status-check` | The same, on a gateway | Exit 4 | `test_no_client_can_be_answered_if_no_gateway_can_use_a_ring` |
| `failed-rollout` | A failed load now gives its ring back, so the old scene does not last | The old weights take 200 of 200 | `test_the_one_ring_of_a_failed_rollout_shares_the_traffic_with_the_old_ones` |
| `k3` | `recover`, and every gap accepted | The second export fails | `test_a_rebuilt_ledger_repeats_an_export_or_calls_it_incomplete` |
| `k30` | `recover --yes` | Both commands exit 0 | `test_a_host_that_is_off_can_be_drained_after_a_lost_journal` |
| `k1` | 22 minutes pass in place of 11, and the resend may get 410 | 410, and one bill. In one of three tries the details did not expire in 60 s, which was not traced | `test_a_resend_that_was_born_before_the_horizon_runs_no_row`, `test_whatever_resends_gateways_admit_each_request_is_billed_once` |
| `long-answer` | Likewise, and the short requests are 8 minutes older | All 6,002 rows | `test_a_long_answer_keeps_the_rows_of_a_later_attempt` |
| `refused-stays` | `stall_s = 10` and `queue_s = 2`, for late refusals | No `unknown` | `test_a_refused_request_that_was_logged_as_running_gets_its_end` |
| `held-text` | It waits for rows, since held tokens are no longer billed | 231 sent, 231 billed | `test_text_that_was_held_back_is_not_billed_when_the_stream_fails` |
| `stopping-gateway` | The same. Its reset has [an entry](../bugs/gateway/steady-reader-looks-idle.md) | 2,500 sent and billed | `test_a_steady_reader_gets_it_all_and_only_then_has_the_answer_ended` |
| `many-restarts` | `recover`. **It compares CSV, not JSON,** which now lists the accepted loss | The same bytes after 510 restarts | **New:** `test_an_export_is_repeated_after_510_orderly_restarts_and_a_lost_ledger` |
| `lost-replica` | The role has `pg_read_all_stats` | At most one connection | `test_a_claim_behind_a_commit_that_waits_for_the_replica_says_so_and_leaves` |
| `thinking-off` | [Already replaced](tests-changed-for-0.9.0.md) | Not run again | `test_a_model_that_opens_its_own_thinking_gets_an_empty_block` |

## 13.3 s against a stated 5

A killed agent had 3.5 s to restart, and the loader called its ring recovering meanwhile. A gateway believed that word for 10 s more.
That is [fixed](../bugs/gateway/killed-agent-outlasts-the-stated-wait.md), and real processes now take 5.2 s. The test on processes keeps a loose bound, and
`tests/gateway/test_stated_waits.py` joins the two cores on a simulated clock. There a silent or killed host costs `stall_s` or `queue_s`, to within a second.
A wrong guess: that any lost host does this. A silent one is never called recovering.

## Loosened tests

| Row | What became of it |
|---|---|
| K21 | **Put back, and fails:** 96.8% on time, against 97%. This and the next three are expected failures in `tests/known/test_late_first_tokens.py`. The looser forms stay as a floor. No fix was tried, since the head was being changed |
| K56 | **Put back, and fails:** 69 of 162 wait 20 s or more, and the longest 32 s |
| K57 | **Put back, and fails:** 22 of 940 wait 11 s or more, and the longest 15.1 s |
| K58 | **Put back, and fails:** one sample of 56 is 5.2% off, against 5% |
| K59 | Not put back. Within 5 s a dead standby looks like one that restarts, and another test demands a wait of 6 s for that. But the new form was ended by `place_s`, so it did not test the 15 s that replaced the 5. `test_a_dead_standby_holds_a_reload_up_for_15_s_however_long_the_deadline_is` does |
| K60 | The scene with agents up is back. Only the witness's name is left out of it, since any node may report first. Both scenes now go on to recover, and want the key's first answer. The other test's one excuse stays, since it demands that very error |
| K61 | The judge now convicts a saved load that fails, unless the cause is the plan's ghost host, and one that never serves, unless it was aborted or a later one came. `tests/record/test_judge.py` plants both. Two real records pass: `crash` (seed 6301, only 40 sessions) and `sqlite` (6302, 120 s). Neither had a failed load |
| K62 | Stays. Without it seeds 0 to 599 show no disturbed stage, but 917, 943 and 995 of 900 to 999 do. The first two, whose traces were skimmed, are runs of amendments. A ring may now be wanted again under its number, so the old rule is wrong. Seed 894215517572 no longer reaches its case |
| K63 | All stay: none of their limits was worked on here. Seeds 0 to 599 used six: an unnoticed store 37 times, a lost fence 29, a fence or an unload with two machines 15 and 8, an unknown host 2, a lost unload 1. They never used the reused number or either undrain |
| K64 | `no_standby` is excused only for as many rings as have all their standbys running stages. The excuse for a lost key is gone, and `directed.py journal` passes without it (seed 6303, 293 keyed answers). The two gaps stay: the guarantees demand them, and each needs its own loss |

## Flaky tests

| Row | What became of it |
|---|---|
| K19 | **Not reproduced, and no cause found.** Its time is simulated. Fifteen runs, twelve with fixed and different hash seeds, gave the same 4,391 rows/s against a bound of 4,250. Twelve other seeds of the ring gave 4,366 to 4,426 and no late request. The commit that failed was not tried |
| K55 | **Not reproduced.** Two clusters and a busy loop shared one core, and each loader was killed ten times for 5 s, so that redials had their longest pause. Nothing moved, and no request failed. `test_late_nodes.py` covers joins up to 10 s late |
| K79 | **Reproduced, with two causes that are fixed, and a third that is not traced.** See below |

Three clusters, two busy loops and bursts of other work shared a core. Two of 15 runs of the mirror's takeover failed, and in both the loader took a host for slow in the first prefill.
Once that spent the standby ("stage 2 takes 2.3 times as long as it did"), so the test waited in vain for copies. The mirror's own starvation, which had been blamed, played no part.
The other run began five moves in 20 s, and called each off.

After `91815744`, which moves no host for a shared shortage, that did not come back in 18 runs. But two of them failed otherwise. The first stage's first prefill was overdue, so the standby began to load
"a hung stage", and was called off 0.7 s later. No answer suffered. The checker convicts that second process, since its record has no fault. It was not loosened: [the product was wrong](../bugs/hosts/starved-stage-called-hung.md).

Just before that fix, one of three runs waited 120 s in vain for the mirror's copies **with no move in the loader's log**. That was not traced, and the fix is not aimed at it.
So the mirror's own starvation may play a part after all. Three runs after the fix passed.

A later try brought neither stall back. Twelve takeovers passed on one core, three beside two busy loops and nine beside up to sixteen.
It gave a lead. Starved links measured 40 to 60 MB/s, so the ring's own rows filled up to 56% of them, and copies fell to one block an order. By design they stop at 60%,
and a session that has ended is never copied. If the test's four answers end first, it waits in vain. That was not seen to happen.

## The tests of older bugs

A script looked up the tests that the 378 entries of 0.8.0 name. For 206 all exist, and one of those tests is an expected failure, for a known issue. Another 62 still have a test of the same name.
**Those 268 were not read, and no old fix was taken out to see its test fail.** The other 110 name no test function that exists.

Two fixes had lost their test. Each was broken on purpose, and the nearby tests passed while the new one failed: an export's hash that depends on its pages, and an archiver beside a replica in a quorum.

Three old bugs are now the design, and tests demand them: a plain `rollback` joins a failed `rollback N`, an empty keys file revokes nothing, and a call is made after an unclosed `<think>` in mid-answer.
Each was then run on real processes, and held against the promises of 0.8.0. None breaks one, so none was changed:

| What happened | Why it breaks no promise |
|---|---|
| After three loads and a failed `rollback 1`, two plain rollbacks joined it and exited with 1. With the folder back, a third served the first weights. `rollback 2` then worked | G13 has the loader keep trying a failed rollback, and by G11 a second one changes nothing. The operator had named those weights, and no command reported a false success |
| An empty or blank keys file kept the key, and `status` showed `api_keys_rejected` with the remedy. A file with only a comment gave 401 | X7 promises exactly this |
| `Well. <think>`, a new line, a call and the model's own end gave the call, with the tag in `content` and no `reasoning`. Cut by `max_tokens`, it was `reasoning` and no call. A tag that began the answer gave no call either way | By A12 thinking yields no call, and its source says that there is thinking only if the prompt ends with the tag or the answer begins with it. Nothing returned as thinking gave a call. A risk remains: a model that thinks late, drafts a call and ends without closing has it made. Those are the same tokens as a stray tag before a real call |

These 73 entries were matched to a test of today, mostly by their titles and old tests' names. Each of those tests was read.

| Entries | Test of today |
|---|---|
| [up-after-recover-loads-the-old-plan](../bugs/commands/up-after-recover-loads-the-old-plan.md) | `test_up_says_what_to_run_and_then_resumes_the_load_that_the_gateway_has` |
| [emptied-keys-file-never-revokes](../bugs/gateway/emptied-keys-file-never-revokes.md) | `test_a_file_with_only_a_comment_revokes_every_key_however_it_is_saved`, `test_a_file_that_a_failed_command_left_is_a_problem_until_it_is_mended` |
| [steady-reader-looks-idle](../bugs/gateway/steady-reader-looks-idle.md) | `test_a_client_that_reads_less_than_its_own_buffer_in_a_minute_is_visibly_cut` |
| [pages-in-a-digest](../bugs/hosts/pages-in-a-digest.md), [paged-export-kept-gaps](../bugs/usage/paged-export-kept-gaps.md) | `test_an_export_is_judged_by_its_lines_whatever_pages_they_are_on` |
| [cut-off-gateway-old-weights](../bugs/loads/cut-off-gateway-old-weights.md) | `test_unload_names_a_host_that_serves_on_behind_a_partition_until_that_heals` |
| [failed-swap-leaves-nothing](../bugs/loads/failed-swap-leaves-nothing.md) | `test_a_load_that_fails_after_another_has_stopped_the_last_ring_is_undone`, `test_a_failed_swap_is_undone_beside_a_ring_that_cannot_answer` |
| [failed-amendment-beside-an-idle-ring](../bugs/loads/failed-amendment-beside-an-idle-ring.md), [ended-for-no-restoration](../bugs/loads/ended-for-no-restoration.md) | `test_a_swap_by_amendment_is_undone_whatever_becomes_of_the_ring_beside_it` |
| [failed-amendment-guesses-who-served](../bugs/loads/failed-amendment-guesses-who-served.md) | `test_a_failed_amendment_goes_back_to_the_rings_that_last_settled` |
| [failed-rollback-set-the-default](../bugs/loads/failed-rollback-set-the-default.md) | `test_a_failed_rollback_is_not_repeated_once_it_is_unloaded` |
| [hold-joins-a-full-load](../bugs/loads/hold-joins-a-full-load.md) | `test_a_hold_does_not_join_a_load_that_is_to_take_all_traffic` |
| [named-copy-draws-to-a-smaller-canary](../bugs/loads/named-copy-draws-to-a-smaller-canary.md), [named-copy-takes-turn-off-canary](../bugs/loads/named-copy-takes-turn-off-canary.md), [resend-draws-others-to-a-canary](../bugs/loads/resend-draws-others-to-a-canary.md) | `test_a_copy_that_names_the_other_side_moves_no_conversation`, `test_a_request_that_names_a_canary_draws_no_other_there_and_nor_does_its_resend` |
| [no-restoration-after-restore](../bugs/loads/no-restoration-after-restore.md) | `test_a_swap_that_fails_after_a_recovery_restores_the_weights_that_served_before_it` |
| [pause-lets-a-load-take-over](../bugs/loads/pause-lets-a-load-take-over.md) | `test_a_pause_lets_no_ring_of_an_overlap_that_fails_serve` |
| [placement-number-twice](../bugs/loads/placement-number-twice.md) | `test_a_move_after_a_recovery_does_not_use_the_number_of_one_that_was_lost` |
| [rollback-on-wrong-rings](../bugs/loads/rollback-on-wrong-rings.md) | `test_a_rollback_of_a_stuck_rollout_uses_the_rings_that_last_settled` |
| [rollback-to-rejected-weights](../bugs/loads/rollback-to-rejected-weights.md) | `test_a_failed_swap_restores_the_rollback_and_not_what_it_rejected`, `test_a_rollback_that_still_drains_is_what_the_next_load_rolls_back_to` |
| [undo-destroys-a-canary](../bugs/loads/undo-destroys-a-canary.md) | `test_a_canary_keeps_its_ring_if_an_amendment_s_ring_fails` |
| [draft-after-a-colon](../bugs/models/draft-after-a-colon.md) | `test_just_the_calls_that_were_made_are_returned_and_all_else_is_text`, `test_a_grammar_lets_a_model_reject_a_draft_and_holds_each_call_that_is_made` |
| [mention-of-think](../bugs/models/mention-of-think.md), [quoted-block-loses-a-strict-call](../bugs/models/quoted-block-loses-a-strict-call.md) | `test_a_tag_after_the_answer_has_begun_swallows_no_call` |
| [numbers-that-a-mask-mishandles](../bugs/models/numbers-that-a-mask-mishandles.md) | `test_just_the_valid_decimals_can_be_written` |
| [key-copy-cut-off](../bugs/resends/key-copy-cut-off.md) | `test_a_log_that_was_cut_off_is_sent_again_from_its_start` |
| [key-lost-with-the-only-gateway](../bugs/resends/key-lost-with-the-only-gateway.md) | `test_a_lone_gateway_s_key_gets_no_second_answer_when_both_disks_are_lost` |
| [key-used-again-after-a-week](../bugs/resends/key-used-again-after-a-week.md) | `test_a_key_that_is_used_again_after_it_has_expired_is_a_new_request` |
| [keys-dated-on-another-clock](../bugs/resends/keys-dated-on-another-clock.md) | `test_keys_are_dated_on_the_cluster_s_clock_whatever_the_machine_s_says` |
| [lost-key-silent-gateway](../bugs/resends/lost-key-silent-gateway.md), [promotion-ends-the-wait-for-keys](../bugs/resends/promotion-ends-the-wait-for-keys.md) | `test_unknown_keys_wait_until_every_named_gateway_has_sent_its_whole_log` |
| [slow-clock-loses-keys](../bugs/resends/slow-clock-loses-keys.md) | `test_keys_that_a_slow_clock_has_dated_get_a_day_from_the_recovery` |
| [archiver-check-misjudges](../bugs/store/archiver-check-misjudges.md), [backup-in-a-quorum](../bugs/store/backup-in-a-quorum.md) | `test_a_replica_does_not_make_up_for_an_archiver_in_its_quorum` |
| [base-backup-on-a-new-machine](../bugs/store/base-backup-on-a-new-machine.md), [base-backup-with-no-later-load](../bugs/usage/base-backup-with-no-later-load.md) | `test_a_server_that_is_put_back_lacks_a_later_mark` |
| [copied-disks-reuse-generation](../bugs/store/copied-disks-reuse-generation.md) | `test_numbers_skip_ahead_if_every_disk_may_have_gone_back` |
| [dump-restored-under-a-leader](../bugs/store/dump-restored-under-a-leader.md) | `test_a_loader_that_runs_on_needs_no_node_to_show_that_its_store_went_back` |
| [loss-under-a-fast-clock](../bugs/store/loss-under-a-fast-clock.md) | `test_the_gap_stays_whatever_the_recovering_loader_s_clock_said` |
| [lost-journal-trusted-a-cut-off-node](../bugs/store/lost-journal-trusted-a-cut-off-node.md), [lost-journal-trusted-a-node-that-was-turned-away](../bugs/store/lost-journal-trusted-a-node-that-was-turned-away.md), [witness-that-lost-its-assignment](../bugs/store/witness-that-lost-its-assignment.md), [witness-with-a-full-disk](../bugs/store/witness-with-a-full-disk.md), [lost-journal-forgot-runs](../bugs/usage/lost-journal-forgot-runs.md) | `test_no_later_period_closes_before_the_gap_is_accepted`, `test_a_node_that_was_absent_at_a_recovery_has_a_gap` |
| [more-copies-that-passed](../bugs/store/more-copies-that-passed.md) | `test_a_copied_store_waits_for_every_node` |
| [copy-of-a-killed-loader-s-folder](../bugs/upgrades/copy-of-a-killed-loader-s-folder.md) | `test_an_old_journal_that_lacks_one_entry_of_what_a_node_has_seen_halts` |
| [old-journal-revives-generation](../bugs/store/old-journal-revives-generation.md) | `test_an_old_journal_does_not_revive_what_a_paused_host_still_holds` |
| [restore-forgets-a-failed-rollback](../bugs/store/restore-forgets-a-failed-rollback.md), [rollback-skips-load-seen-held](../bugs/store/rollback-skips-load-seen-held.md) | `test_a_rollback_has_no_default_after_a_recovery` |
| [restore-forgets-gateway](../bugs/store/restore-forgets-gateway.md) | `test_a_load_is_not_complete_while_an_absent_gateway_may_use_the_old_ring` |
| [restore-mixes-standbys](../bugs/store/restore-mixes-standbys.md) | `test_drains_undrains_and_amendments_are_as_the_gateway_had_them` |
| [late-gateway-answers-new-generation](../bugs/upgrades/late-gateway-answers-new-generation.md), [upgrade-changed-grammars](../bugs/upgrades/upgrade-changed-grammars.md), [upgrade-changed-plug-in-grammars](../bugs/upgrades/upgrade-changed-plug-in-grammars.md) | `test_nodes_refuse_other_rules_by_name`, `test_a_plug_in_s_pin_has_the_rules_too` |
| [rebuilt-ledger-ignored-050-gateways](../bugs/upgrades/rebuilt-ledger-ignored-050-gateways.md) | `test_a_gateway_of_0_5_0_that_never_returns_is_a_gap_in_any_ledger` |
| [rollback-on-upgraded-journal](../bugs/upgrades/rollback-on-upgraded-journal.md) | `test_what_was_under_way_is_finished_and_can_be_rolled_back` |
| [upgrade-drains-ring-after-unloaded-rollback](../bugs/upgrades/upgrade-drains-ring-after-unloaded-rollback.md) | `test_the_ring_that_was_left_after_an_unloaded_rollback_serves_on` |
| [upgrade-doubted-old-restores](../bugs/upgrades/upgrade-doubted-old-restores.md), [moved-store-doubted-old-exports](../bugs/usage/moved-store-doubted-old-exports.md) | `test_closed_periods_keep_their_bytes_whatever_is_booked_later` |
| [export-digest-lost-everywhere](../bugs/usage/export-digest-lost-everywhere.md), [rebuilt-ledger-changed-complete-periods](../bugs/usage/rebuilt-ledger-changed-complete-periods.md) | `test_a_rebuilt_ledger_repeats_an_export_or_calls_it_incomplete` |
| [final-periods-reopened](../bugs/usage/final-periods-reopened.md) | `test_an_export_is_repeated_after_510_orderly_restarts_and_a_lost_ledger` |
| [blank-gateway-after-a-loss](../bugs/usage/blank-gateway-after-a-loss.md) | `test_a_node_that_returns_after_the_gap_was_accepted_opens_no_period` |
| [interrupted-resend-billed-twice](../bugs/usage/interrupted-resend-billed-twice.md), [prompt-resend-by-id-never-billed](../bugs/usage/prompt-resend-by-id-never-billed.md), [resend-under-slower-clock-unbilled](../bugs/usage/resend-under-slower-clock-unbilled.md) | `test_a_resend_is_billed_once_and_is_no_gap_in_any_order` |
| [left-out-resend-in-two-exports](../bugs/usage/left-out-resend-in-two-exports.md), [rebuilt-ledger-counts-a-left-out-resend](../bugs/usage/rebuilt-ledger-counts-a-left-out-resend.md), [second-late-resend-reopened-a-period](../bugs/usage/second-late-resend-reopened-a-period.md) | `test_any_resends_and_losses_of_the_ledger_keep_every_export_and_the_total` |
| [later-report-moves-awaited-usage](../bugs/usage/later-report-moves-awaited-usage.md) | `test_a_run_that_the_ledger_knows_of_holds_later_periods_too` |
| [rebuilt-ledger-dropped-a-stopped-hosts-log](../bugs/usage/rebuilt-ledger-dropped-a-stopped-hosts-log.md) | `test_no_details_go_while_logs_may_yet_be_read_again` |
| [resend-counted-twice](../bugs/usage/resend-counted-twice.md) | `test_whatever_resends_gateways_admit_each_request_is_billed_once` |
| [restored-dump-had-no-gap](../bugs/usage/restored-dump-had-no-gap.md) | `test_an_old_copy_of_the_ledger_alone_halts_the_loader_and_keeps_what_it_had_closed` |

Another model read the other 37 entries for 0.10.0. These 21 concern a wrong answer, a loss, a revocation or mixed releases. Only the new test was seen to fail without its rule.

| Entries | What went wrong | Today |
|---|---|---|
| [late-resend-billed-across-the-upgrade](../bugs/upgrades/late-resend-billed-across-the-upgrade.md) | A wrong bill | **New:** `test_a_resend_that_0_7_0_left_out_is_not_billed_when_it_comes_again`, on a ledger that 0.7.0 wrote. It fails if later rows end the resend's exclusion |
| [older-head-bills-a-resend-again](../bugs/upgrades/older-head-bills-a-resend-again.md) | A wrong bill | An older head can no longer join. `test_a_late_resend_through_a_gateway_that_was_written_off_is_a_gap` books a head's copy in each order |
| [export-lists-other-accepted-gaps](../bugs/usage/export-lists-other-accepted-gaps.md) | An export changed | The second digest is gone, and a rebuilt ledger's JSON may list the accepted loss. `test_a_rebuilt_ledger_repeats_an_export_or_calls_it_incomplete` holds the lines |
| [keys-file-held-open](../bugs/gateway/keys-file-held-open.md) | A revoked key worked | `test_a_file_with_only_a_comment_revokes_every_key_however_it_is_saved`, `test_appended_lines_do_not_put_off_a_revocation` |
| [gateways-hide-a-keys-file-s-writer](../bugs/gateway/gateways-hide-a-keys-file-s-writer.md), [keys-file-of-another-user](../bugs/gateway/keys-file-of-another-user.md), [readers-hide-a-keys-file-s-writer](../bugs/gateway/readers-hide-a-keys-file-s-writer.md) | Valid keys got 401 | Gateways no longer count a file's writers. `test_a_key_that_the_writer_has_not_reached_stays_valid`, `test_a_file_that_a_failed_command_left_is_a_problem_until_it_is_mended`. A long pause is a known issue |
| [undone-for-the-wrong-reason](../bugs/loads/undone-for-the-wrong-reason.md) | Old weights came back | `test_no_load_is_undone_for_a_cut_link_that_the_old_ring_needs_too`, `test_a_pause_undoes_no_removal_beside_a_ring_that_the_load_went_on_without` |
| [late-failure-after-the-drain](../bugs/loads/late-failure-after-the-drain.md), [late-failure-is-not-undone](../bugs/loads/late-failure-is-not-undone.md) | Old weights came back, or nothing served | `test_maintenance_of_the_new_ring_in_a_drain_undoes_no_load`. A load that has served is no longer undone for a lost host: `test_a_host_that_dies_while_the_old_load_still_drains_is_an_ordinary_fault` |
| [lost-journal-loses-a-begun-move](../bugs/store/lost-journal-loses-a-begun-move.md) | A confirmed move was lost | `test_a_move_that_had_only_begun_is_finished` |
| [lost-journal-loses-history](../bugs/store/lost-journal-loses-history.md), [given-up-host-forgotten](../bugs/store/given-up-host-forgotten.md) | The history, or a spare, was lost with the store | **The fix is gone,** with the gateways' memoirs. Since 0.8.0 the guarantees say that a lost store loses its history, and `test_the_history_is_what_the_store_kept` demands it |
| [resent-chat-refused-across-the-upgrade](../bugs/upgrades/resent-chat-refused-across-the-upgrade.md) | A true resend got 422 | `test_a_chat_with_extra_fields_has_the_hash_that_0_7_0_gave_it`. No test has the hashes of 0.6.0 for such chats |
| [old-gateway-holds-a-drain](../bugs/loads/old-gateway-holds-a-drain.md), [keep-hosts-waits-for-an-older-loader](../bugs/upgrades/keep-hosts-waits-for-an-older-loader.md), [new-loader-forgets-an-older-gateway-briefly](../bugs/upgrades/new-loader-forgets-an-older-gateway-briefly.md), [new-loader-forgets-an-older-gateway](../bugs/upgrades/new-loader-forgets-an-older-gateway.md), [older-standby-gets-no-probe](../bugs/upgrades/older-standby-gets-no-probe.md), [resend-to-a-restarting-older-gateway](../bugs/upgrades/resend-to-a-restarting-older-gateway.md), [sick-gateway-moves-a-head](../bugs/upgrades/sick-gateway-moves-a-head.md) | Faults of mixed releases | Rolling upgrades are gone: `test_another_wire_version_is_refused_by_name` |

The last 16 are outages, delays, needless refusals or gaps, and mistakes in tests. They were not matched:

`admission/pressed-prompts-keep-the-cache`, `hosts/open-in-health`, `loads/drain-of-last-ring-in-a-swap`, `loads/move-onto-drained-host`,
`loads/simulator-blames-a-failure-for-an-unload`, `loads/standby-waits-for-a-drain`, `models/large-steps-refused`,
`resends/keys-refused-after-a-failover-in-a-canary`, `resends/returning-host-holds-keys`, `store/accepted-clock-gap-faked-a-restore`,
`store/cut-off-leader-keeps-the-lead`, `store/two-restarts-taken-for-a-restore`, `upgrades/moved-folder-taken-for-a-restore`,
`usage/hung-store-needless-gap`, `usage/periods-test-ran-rows-on-an-idle-host`, `usage/restarts-stop-expiry`.

## The tests that the guarantees cite

All were read: about 135 in the tables, and 39 in the limits. These did not assert what they were cited for:

| Test | What it lacked | Now |
|---|---|---|
| `test_with_no_ring_left_requests_end_in_an_error_within_the_stated_time` | Any time | See above |
| `test_a_store_that_loses_only_the_key_that_its_dying_loader_has_just_bound_is_noticed` | That the key survives | It asserts that |
| `test_two_minutes_at_three_times_what_a_slow_stage_allows` | That refusals are early, which it only records | A simulated test that asserts it is cited too |
| `test_a_host_that_wakes_after_its_move_serves_nothing_and_stops` | That no waiting batch starts | The test of the core is cited too |
| `test_a_stream_that_lost_its_ring_with_its_gateway_is_not_refused_for_load`, and the two tests in the limits on keys | Each shows what holds beside its limit, and not the limit | Unchanged |

## The last changes to tests for 0.10.0

A model that wrote none of them read `tests/loader/test_recovery.py` since 0.9.0, and each change to an existing test in the 30 commits up to `c3fd1735`.
That includes what [the review before](tests-changed-for-0.10.0.md) had restored. Nobody else has checked the four tests that it put back.

| Change | Verdict |
|---|---|
| `test_a_load_that_only_hosts_know_is_not_stopped_unless_the_operator_says_so` | **As strict.** Its old scene demanded the refusal that the expected failure beside it called a bug. That one now passes unchanged. The new scene has the old four assertions, and nothing else in the file lost a line |
| `fa1880a3` removed `test_a_host_that_was_renamed_with_no_loader_has_its_rows_booked` | **Put back, and passes.** It guards an honest host, and needs nothing of the rule that was undone |
| It also removed `test_a_host_s_credential_bills_no_rows_that_nobody_asked_for` and `test_a_clone_neither_closes_its_running_original_s_log_nor_loses_its_own` | **Put back as expected failures,** since their bugs are open. The second shows that a host can close another's log and so hide its gap, which the row now says. It was not tried with a real clone |
| `fa1880a3` and `c3fd1735`, otherwise | They removed only tests of that rule's own parts. The expected failure of 0.9.0 is back word for word |
| `b95c5a5b` removed `test_a_resend_by_an_earlier_release_s_id_states_the_first_count` | **Put back as an expected failure.** Its row names two cases, and had a test for one. The other removed test demanded what was undone |
| `dbb20034` and `064c2186` made passing tests of Node and of snapshots expected failures | Each follows an undone fix, and has a row. None is looser than in 0.9.0 |
| `test_a_message_that_was_cut_in_its_thinking_block_goes_on_thinking` | One template's model now has a `<think>` token, since a model that cannot think must not go on. A new test demands that, and no assertion went |
| `test_pace.py`, `test_echo.py` | The old ones demanded that an accepted list be ended. The replay is still tested. The ring's memory may reach 1.5 times the point at which choices rest |
| `test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200` | Stricter. Its old 60 s now pass, with a last refusal at 39.3 s, and its 70 s fail |
| `f5f7dfd4`, `81c54571` | Each is as strict as the old form that it restores |
| Four entries of the safeguards' table name another test or text | Each mutation was run, and was caught |
| `91727cad`, which came later: tests of one stored cluster [take turns](../bugs/upgrades/two-copies-of-a-stored-cluster.md) | **As strict.** Only a lock was added. Every test that starts such a cluster takes it, and the five clusters have different ids. The wait counts towards the 600 s that a test has |
| Moved helpers, mocks and imports | No assertion changed |

A script looked up each test that the manual names, and each that an entry of `journal/bugs` has named since 0.8.0. All exist, but for one that is vLLM's.
