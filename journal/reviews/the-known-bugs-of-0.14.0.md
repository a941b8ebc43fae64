# What became of the known bugs of 0.14.0

A model listed 65 bugs, limits and doubts of 0.14.0 (`e0abac44`), in a list that is not kept here. Its K numbers are not those of [the list for 0.8.0](what-became-of-each-bug.md).
Another model gave these verdicts at `5f719423`. It wrote the changes for K56 and K61 to K64, and none of the others.

**What was checked.** Every test in the table was run there: 182 cases passed, and 34 failed as expected, which the table marks with "fails". Each verdict rests on that, and on reading the bug's entry,
the [known issues](../../README.md#known-issues) and the [guarantees](../../docs/reference/guarantees.md). The fixes' code was not reviewed, no fix of another's was taken out, and no tester's script was run again.
"Only read" means that no test was run. Figures are those of the linked entries. A later reader brought K5, K8 and K41 up to date.

| | The bug | Verdict | What is left | Tests |
|---|---|---|---|---|
| K1 | Unloaded weights start again | [Narrowed](../bugs/store/standby-s-unload-is-late.md) | A limit remains if all who heard it are out of reach. | `test_a_new_leader_starts_nothing_until_it_has_the_unloads_of_the_other_loaders` |
| K2 | A resend moves a bill to flex | [Fixed](../bugs/usage/resend-moved-a-bill-to-flex.md) |  | `tests/usage/test_tiers.py` |
| K3 | A name's former machine confirms records | [Fixed](../bugs/store/former-machine-confirms-records.md) |  | `test_a_name_s_former_machine_confirms_nothing_that_its_present_one_lacks` |
| K4 | Records are lost after `recover` gave holders up | A limit | The simulator still withholds that fault. | Only read |
| K5 | A cut-off gateway outlives its lease | [Narrowed](../bugs/loads/cloned-gateway-confirms-for-its-original.md) | Clones are fixed, unless the record of one's start is lost. A frozen clock, a copied memory and an unnamed gateway are limits. | `tests/loader/test_reboots.py` |
| K6 | All disks go back together | A limit |  | Only read |
| K7 | `recover` takes changes back | [Narrowed](../bugs/store/recover-takes-changes-back-in-silence.md) | It lists them and needs consent, but keeps none. | `tests/loader/test_lost_changes.py` |
| K8 | Bills after every copy is lost | [Open](../bugs/usage/bills-after-the-loss-of-every-copy.md) | A fix was undone. | `test_a_final_export_is_the_same_after_the_loss_of_every_copy` (fails), `test_a_log_that_comes_after_a_recovery_is_not_billed_a_second_time` (fails) |
| K9 | A lost key gets a second answer | [Narrowed](../bugs/resends/last-keys-have-no-mark.md) | A limit remains if no mark survives. | `test_a_binding_comes_with_a_mark_that_would_show_its_loss` |
| K10 | Mixed or stale weights | [Narrowed](../bugs/weights/same-validator-kept-old-weights.md) | A half-overwritten folder with no manifest is open. | `test_a_file_that_changes_under_the_same_size_and_validator_is_noticed`, `test_a_folder_with_no_manifest_that_is_half_overwritten_is_refused` (fails) |
| K11 | A cut stream looks whole | [Narrowed](../bugs/clients/cut-within-a-write.md) | A cut within one write is open for some clients. | `test_the_python_client_raises_wherever_a_hidden_cut_falls`, `test_the_javascript_client_raises_wherever_a_hidden_cut_falls` (fails) |
| K12 | Later thinking is content | [Open](../bugs/models/later-thinking-was-not-hidden.md) | A fix was undone. | `test_a_second_block_of_thinking_is_hidden_too` (fails) |
| K13 | A schema bars rare spellings | [Open](../decisions/what-a-text-cannot-show.md) |  | `test_a_valid_number_may_be_spelled_with_any_exponent` (fails) |
| K14 | Counts are lost with `/dev/shm` | [Narrowed](../bugs/usage/running-rows-were-lost-with-shared-memory.md) | A gateway's last 20 ms are open. | `test_a_gateway_s_very_last_token_outlives_its_shared_memory` (fails) |
| K15 | A very late log is not billed | [Narrowed](../bugs/usage/log-after-35-days.md) | It is open for a busy ledger. | `test_a_log_that_comes_36_days_late_to_a_busy_ledger_is_billed` (fails) |
| K16 | The precision changes unsaid | [Fixed](../bugs/loads/precision-changes-unsaid.md) |  | `test_a_change_of_precision_that_the_plan_does_not_ask_for_is_noted_or_refused` |
| K17 | A repeated `forget` acts again | [Fixed](../bugs/commands/repeated-forget-acts-again.md) |  | `test_a_repeated_forget_does_not_declare_a_copy_destroyed_again`, `test_a_repeated_keep_details_does_not_undo_a_later_one` |
| K18 | A host falsifies usage | Open |  | `test_a_host_s_credential_books_no_rows_to_another_s_ring` (fails) |
| K19 | A gateway asks as any tenant | Open |  | `test_a_gateway_s_credential_cannot_ask_as_a_tenant_whose_key_it_lacks` (fails) |
| K20 | A nameless credential is any node | Open |  | `test_a_credential_with_no_name_cannot_be_two_nodes` (fails) |
| K21 | A leaked key outlives rotations | [Fixed](../bugs/security/leaked-key-outlives-rotations.md) | The operator must run `credentials revoke`. | `test_a_revoked_key_retires_nothing_even_under_a_name_that_was_never_heard` |
| K22 | A release token loads anything | Open |  | `test_a_release_token_loads_no_folder_of_another_model` (fails) |
| K23 | A tenant's second allowance | [Narrowed](../bugs/admission/second-allowance-on-another-host.md) | Another gateway's requests count a moment late. | `test_a_canary_gives_a_tenant_no_second_allowance` |
| K24 | A URL's password reaches hosts | Open |  | `test_a_host_is_not_told_the_password_in_a_plan_s_url` (fails) |
| K25 | The keys file | [Narrowed](../bugs/gateway/slow-revocation-with-many-tenants.md) | Revocation is quick. A file saved in place is open. | `tests/gateway/test_large_keys_files.py`, `test_a_writer_that_pauses_in_the_keys_file_locks_no_tenant_out` (fails) |
| K26 | Old marks are unsigned | Open |  | `test_one_node_s_forged_old_mark_does_not_halt_a_converted_store` (fails) |
| K27 | `unload` waits for PostgreSQL | [Fixed](../bugs/store/unload-waits-for-postgresql.md) |  | `test_unload_needs_no_postgresql_and_a_later_leader_has_it` |
| K28 | A rollback refuses its own weights | [Fixed](../bugs/loads/rollback-refuses-its-own-weights.md) |  | `test_the_weights_that_a_rollback_returns_to_still_resume_their_streams` |
| K29 | A late resume gets 410 in a reload | [Narrowed](../bugs/loads/cut-stream-is-lost-in-a-reload.md) | It is open for streams with no copy. | `test_a_drain_waits_30_s_for_a_client_that_asked_for_no_copy` (fails) |
| K30 | A starved link stalls | Not reached | The README lists it, with no test. | Only read |
| K31 | Nothing moves while halted | Open | Too few standbys is a limit. | `test_a_standby_takes_over_while_the_loader_doubts_its_store` (fails) |
| K32 | A slow, stalled ring refuses nearly all | [Fixed](../bugs/admission/stalls-hide-a-slow-stage.md) | One real pair refused 31%, after 66%. | `test_stalls_do_not_make_a_slow_stage_look_like_a_quick_one_with_costly_attention` |
| K33 | A swap waits for answers | [Open](../decisions/waits-and-guesses-that-stay.md) |  | `test_a_swap_s_new_ring_takes_its_standby_from_a_long_drain` (fails) |
| K34 | A load waits a day for a lost gateway | [Open](../decisions/waits-and-guesses-that-stay.md) |  | `test_a_load_completes_once_a_gateway_that_was_lost_with_its_ring_is_forgotten` (fails) |
| K35 | Changes wait for holders | A limit | Holders are not spread over racks, which was not reached. | Only read |
| K36 | A cut stream loses its place | [Fixed](../bugs/admission/cut-stream-loses-its-place.md) |  | `test_a_cut_stream_is_resumed_though_its_tenant_has_sent_another_request` |
| K37 | `overloaded` after a 200 | [Narrowed](../bugs/admission/overloaded-after-a-200.md) | It is open if the ring stops just then. | `test_a_prompt_that_still_lacks_room_is_refused_before_its_gateway_would_send_a_200`, `test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200` (fails) |
| K38 | Answers outgrow a slow ring's cache | Open |  | `test_many_answers_that_outgrow_a_slow_rings_cache_do_not_pause_for_minutes` (fails) |
| K39 | A stream loses ring and gateway | [Narrowed](../decisions/pauses-in-a-cell.md) | One real run had a p99 of about 7 s. Streams with no copy are open. | `test_a_stream_with_no_copy_that_lost_its_head_with_its_gateway_is_not_decoded_again` (fails) |
| K40 | Stops under `torch`, and frozen stages | [Narrowed](../bugs/hosts/stops-within-experts.md) | The frozen stage is open. | `test_a_host_that_keeps_stopping_within_its_experts_is_replaced`, `test_a_stage_that_is_paused_for_longer_than_hung_s_is_not_restarted` (fails) |
| K41 | A key's 410, and intricate schemas | [Narrowed](../bugs/models/intricate-schema-ends-in-an-error.md) | The key is open, and so is a part that nothing fits. | `test_a_value_may_begin_in_thousands_of_ways`, `test_a_key_whose_gateway_died_before_answering_is_free_after_a_reload` (fails) |
| K42 | No late copy for a rollback | [Narrowed](../bugs/weights/rollback-lost-with-a-replaced-host.md) | Lists over 14 MiB are open. | `tests/loader/test_copies.py`, `test_a_rollback_s_weights_are_copied_however_long_the_lists_of_tensors_are` (fails) |
| K43 | A stopping gateway | [Narrowed](../bugs/gateway/closing-port-resets-a-connection.md) | The reset is fixed. The explicit refusals are stated limits. | `test_a_connection_that_comes_just_as_the_port_closes_is_refused_and_not_reset` |
| K44 | One slow layer a stage | [Fixed](../bugs/admission/stages-of-one-slow-layer.md) | The cell was next run with quick layers. | `test_a_ring_of_one_slow_layer_a_stage_is_on_time_as_one_of_eight_quick_ones_is` |
| K45 | Late first tokens | [Narrowed](../measurements/ring-0.15.0.md) | The p99 of `streams` is about 21 s. The wait past `queue_s` is open, and the median of `tenant` was not checked. | `test_no_prompt_waits_much_longer_than_queue_s_in_a_passing_overload` (fails) |
| K46 | Each tenant's door learns alone | [Narrowed](../bugs/admission/many-tenants-hide-an-overload.md) | A ring has one door. Recovery from a loss with CPU short was not checked. | `tests/head/test_many_tenants.py` |
| K47 | Missed targets | [Open](../measurements/ring-0.15.0.md) | [Most are still missed](../../docs/reference/performance.md). Only benchmarks show them. | Only read |
| K48 | `batch` gives up | [Fixed](../bugs/clients/batch-saves-errors-that-are-not-the-lines.md) | Its wait of 15 minutes was not checked. | `test_lines_that_are_left_when_their_generation_retires_stay_open` |
| K49 | Flex streams and drains | [Fixed](../bugs/gateway/flex-streams-and-drains.md) |  | `test_a_begun_flex_stream_waits_for_a_ring_as_long_as_any_flex_work`, `test_a_queue_of_keyed_flex_work_keeps_no_drain_open_for_long` |
| K50 | Cache misses, and a new tokenizer | [Narrowed](../bugs/admission/fixed-order-misses-the-tier.md) | The fixed order is fixed. The cold reload and the tokenizer are open. | `tests/tier/test_eviction.py`, `test_loading_a_large_tokenizer_pauses_no_stream` (fails) |
| K51 | Figures beside a canary | [Fixed](../bugs/commands/baseline-has-an-earlier-canarys-requests.md) |  | `test_a_baseline_has_no_request_that_ran_beside_an_earlier_canary`, `tests/schedule/test_reported_use.py` |
| K52 | `history` lacks an unload | [Fixed](../bugs/loads/history-lacks-a-remembered-unload.md) |  | `test_unload_succeeds_with_no_copy_and_is_never_undone` |
| K53 | A cancelled rollback, and a lost folder | [Narrowed](../bugs/weights/amendment-needs-its-source.md) | The rollback is open. | `test_a_plan_whose_source_has_gone_can_be_amended_with_no_manifest`, `test_a_cancelled_rollback_can_be_made_again_unless_it_named_unloaded_weights` (fails) |
| K54 | Clients' quirks | [Narrowed](../bugs/clients/node-helper-keeps-last-thought.md) | Node's thinking is fixed. The other two are open. | `test_the_stream_helper_for_node_gathers_all_the_thinking`, `test_a_default_stream_suits_a_client_that_takes_every_line_for_data` (fails), `test_a_resent_response_has_the_cached_count_that_strict_clients_require` (fails) |
| K55 | An unused head passes `check` | [Narrowed](../bugs/models/head-inside-a-spare-copy.md) | Pickles and trainers' folders are open. | `test_an_unused_head_inside_a_spare_copy_is_refused`, `test_an_unused_head_in_a_pickle_or_a_checkpoint_folder_is_refused` (fails) |
| K56 | Fresh seeds fail | Narrowed | See [below](#fresh-seeds). | The runs below |
| K57 | A sound host is replaced on crowded cores | [Not reached](../bugs/hosts/a-knee-passed-for-slowness.md) | It was not traced, and no bound on the knee's slope was added. The record's judge now convicts such a move in its last loads. | Only read |
| K58 | Memory may grow | Not reached | No run of hours was made. | Only read |
| K59 | Three unexplained waits | [Not reached](../bugs/admission/replay-waits-for-a-barred-prompt.md) | The wait of 60 s after a lost host has the signs of that fixed bug, but its scene was not run again. The other two were not traced. | Only read |
| K60 | Slow rings and herds at 84 rings | [Narrowed](../decisions/pauses-in-a-cell.md) | Herds were reproduced and mended, and in the next real run no ring got over 32 replays after one loss. The slow rings' cause is still only inferred. | Only read |
| K61 | The record's judge errs | [Narrowed](flaky-tests-of-0.15.0.md) | No new error was seen, in the few runs below. | The runs below |
| K62 | Tests fail by chance | [Narrowed](flaky-tests-of-0.15.0.md) | The slow cases of `test_sick.py` still need cores that are not starved. | The runs below |
| K63 | Wide excuses | Narrowed | See [below](#excuses-and-weaker-tests). | `test_a_lost_ring_excuses_no_request_that_is_known_to_have_been_on_another`, `test_a_standby_may_have_given_way_only_after_a_fault_of_its_own` |
| K64 | Weaker tests | Narrowed | The same. | `test_a_gateway_s_stalled_disk_stops_no_stream_and_loses_no_bill`, `tests/gateway/test_ticks.py` |
| K65 | Untried ground | [Not reached](finds-of-0.15.0/README.md) | Testers covered more, but no run had a GPU, a real day's lease, or real systemd and ssh. The other items were not checked. | Only read |

## Fresh seeds

The aim was 50,000. A seed takes about 3 s of a core, and these runs had only the idle time of a busy machine.

| Commit | First seed | Seeds that ended | Failures |
|---|---|---|---|
| `668cb575` | 306718206310 | 8,188 | Two more never ended: [a resume filled the gateway's memory](../bugs/resends/resume-after-a-recovery-fills-the-memory.md) |
| `3ccfacb3` | 438728838581 | 2,214 | One more never ended, and passes with that fix. One [skipped a count of a lease](../bugs/loads/count-of-a-lease-waits-for-news.md) |
| `bc81f21e` | 268812912426 | 3,207 | None |
| `7a4b656c` | 154178562638 | 4,044 | One, 154178563796, met a stated limit, and still fails |

That is 17,653 in all. Each run was stopped with up to 11 seeds under way, which are not counted.

In 154178563796, a host that held no copy of the log went back to a disk with no mark. The loader's disk then went back to before any node had joined, and began a second log with that host before it had heard a holder.
The guarantees say that those two look like a new cluster. The simulator withholds that pair only if the loader's disk goes first. It was left so, and what the
product does when a holder then joins was not followed. Waiting some seconds for more nodes might narrow that limit, and was not tried.

Another run found [a host that the checker had missed](../bugs/loads/checker-missed-a-dead-host-of-a-move.md), at seed 344423920802.

The two linked bugs of the table were the product's, and both came with fixes for 0.15.0. From `3ccfacb3` on, the runs have the narrower excuses below.

## Excuses and weaker tests

| Excuse | Now |
|---|---|
| An unload with no copy excused any later retirement of its generation (`d4768924`) | Only until the cluster has next settled. No test plants such a retirement |
| One ring's lost disks excused the rows of every ring (`c4354c76`) | In the simulator, only those of requests that were sent to that ring. Real clients cannot tell, so their records keep the wider excuse |
| A refused amendment turned off the check of a generation's placement (`72235015`) | Only one that the journal has confirmed does. No test plants such a placement |
| Any host that gave way in the last loads excused `no_standby` (`54078ac2`) | The judge convicts that move unless the host had a fault in the 75 s before. The short run in CI leaves this new rule out, since crowded cores can slow a sound host (K57) |
| Four problems of `status` need only pass once the traffic ends (`92c28b74`) | Unchanged. They are timings, or count cuts and refusals that the clients' rules judge. A false one that shows only under traffic would still pass |
| A model could be billed with no name after the loss of the store (`de238b65`) | Gone, since gateways log the name. One run of `total-loss` (seed 4417) passed, and so did the short run. A record with gateways of 0.14.0 and such a loss may now be convicted |

| Weaker test | Now |
|---|---|
| An early replay may take 1.8 s on real processes, and not 0.8 | Not put back, since busy cores would fail it. A new test holds the shell to the tick for which the core's bounds are tested |
| No test hung a gateway's disk | A new one freezes its file system. Streams go on, a new request is answered, and its bill is exact |
| Two pinned seeds of a hidden gap show nothing | Not restored: with the fix taken out, 80 aimed seeds passed. Their test's name now says so. The scene in `test_lost_store.py` does fail without the fix |
