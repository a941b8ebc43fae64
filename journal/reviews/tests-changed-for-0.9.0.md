# The tests that changed for 0.9.0

A model that wrote none of the changes made this review, of `0c798839..efcef553`. Another had already checked the tests
of weights and loads. Nobody else has checked what this review tightened.

| Test or rule | Verdict |
|---|---|
| Simulator: a resent request's cached count | **Weaker:** anything from 0 up passed. Tightened: it equals the first sending's, or is at least the least found less the request's own earlier rows. |
| Simulator: a layer's rows | **Weaker** for any unfinished request with a cached prompt, though stricter about repeats. Tightened: only a request with several attempts is excused. |
| `proof/check/usage.py`: a resend's rows | **Weaker:** after a broken first sending, the whole prompt could go unbilled. Restored, with a test, unless another request begins alike. |
| The judges in `tests/outside` and `tests/record` | **Weaker:** they believed the bill's cached count, even with no resend. Restored where there was none. The two in `tests/record` were not run. |
| The same four checkers, for other resends | **Still weaker.** The old form is the expected failure `test_a_resend_s_response_states_the_billed_cached_count`. |
| `usage/test_expiry.py`, `test_ledger.py`, `test_reporting.py` | As strict, or stricter. |
| `faults/test_keys.py`, `loader/test_keys.py` | As strict, or stricter: a 410 in place of a second answer. |
| Simulator: recoveries, rollbacks, outcomes | Stricter. But only half of the old stores are now snapshots, the harder case, and the operator's new draws change what a seed does. |
| `test_weak_stores.py` | Stricter. It no longer shows a grant reaching a running loader. |
| `test_disks.py`, `test_standbys.py`, `test_machines.py` | The same assertions in an easier scene: a promoted server gets a replica. That is the fix's cost, since a lone survivor takes no write, not even `unload`. |
| `test_waiting.py` | As strict. |
| `test_translation.py`, `test_numbers.py`, `test_grammar.py`, `oracles.py` | As strict. Assertions of faults became expected failures. |
| `test_metrics.py`, `test_origins.py`, the three tests of stolen credentials | Stricter. |
| `test_parse.py`, `test_installers.py` | Changed on purpose, and as exact. |
| Safeguards' entries | As strict. |
| The replacement of `thinking-off-is-ignored.py` | Stricter: it searches the whole message. It passes, as does its control. |
| The replacement of `min-tokens-sends-stop-string.py` | **Rejected:** it asserts what the script reports as a bug. vLLM does behave so, but A9 has no such exception. Added the expected failure `test_a_stop_string_within_min_tokens_is_not_sent`. |

## Promises

| Promise | In the manual now |
|---|---|
| U2, U7 | **A new limit:** a request that is reported after its details have expired adds nothing to a bill. It has an expected failure. |
| F12 | **A new exception:** a resend's response may state another cached count than its bill. It has an expected failure. |
| A9 (requests.md) | **A new exception** for `min_tokens`. |
| X13 (security.md) | **Weaker:** "no restart" became "restarts no node", since the store's members restart. |
| U1 | `- 1` became `- choices`, and holds only for a completed request. A fair correction. |

## The text layer's new tests on 0c798839

With trl's templates. Every bug's test failed there in at least one case, but for these:

| Test | Why it passed |
|---|---|
| `test_json_in_the_middle_of_a_continued_message_is_no_call`, and the Llama cases of `test_thinking_that_is_continued_from_any_place_holds_no_call` | Their JSON named no tool of the request, so it could never be a call. Mended: they now fail there, and pass today. |
| `test_a_stop_string_within_min_tokens_is_text_as_in_vllm` | Nothing was fixed. |
| `test_calls_as_any_template_writes_them_are_read_back` | It guards what already worked. |

# The second review, from efcef553 on

Another model, which wrote none of the changes, read the diff of every existing test, judge and guarantee, and compared each
moved test with its old form. Nobody else has checked what it put back or wrote.

## Weaker, and put back

| Test or promise | What had happened | Now |
|---|---|---|
| `gateway/test_large_requests.py` | **Six tests were lost** when bccc49d4 wrote a new file under that name. No account said so | They are back, and pass. The newcomers are in `test_crowds_at_gateways.py` |
| `cli/test_early_interrupt.py` | **One test was lost** in the same way, in ed8be257 | It is back, and passes |
| `test_a_published_manifest_saves_the_download_unless_it_is_stale` (W4) | Its source got hashes for ETags | The old scene is **an expected failure**: with times for ETags, the command reads a whole copy |
| `test_a_credential_with_no_name_cannot_be_two_nodes` | An expected failure became a passing test of a named credential | It is **an expected failure** again, beside the new test. `up`, `--any-name` and 0.8.0 still make such credentials |
| B3, in guarantees.md | "No node had heard" became "no gateway", to agree with store.md | Restored. `test_a_load_that_only_hosts_have_heard_survives_a_recovery` is **an expected failure** |
| `test_another_gateway_can_still_resume_a_stream_of_the_draining_ring` | It gained a resend, but lost the resume with no key, and half of its tokens | Both forms run |
| `test_the_loaders_one_address_is_dialled_again_soon_after_the_leader_hangs` | 3 s became 120 s | 3 s until the dial, counted in naps, which a busy machine only stretches |
| `test_a_ring_that_has_lost_a_host_for_good_is_not_drained`, and the next test | A crash became an orderly stop. The first was wrong for a crash (F5), but nothing bounded that wait | After a crash, the load serves in 1 s and ends in 61. The second has both scenes |
| `test_just_the_calls_that_were_made_are_returned_and_all_else_is_text` | Drafts follow a colon, and no longer a full stop | Two new tests have the drafts after a full stop |
| `test_a_late_resend_through_a_gateway_that_was_written_off_is_a_gap` | One scene was replaced | The old scene is a third case. It now gets the same bill with no gap |
| `test_installers.py`, since 0c798839 | The balancer now reloads in every run, on purpose. One line also let it restart | That line names each action |

## As strict, or wrong before

| Test or promise | Verdict |
|---|---|
| The other tests that left `tests/known`, or lost their marks | The same assertions, or more |
| `proof/check/usage.py`, and the judges in `tests/outside` and `tests/record` | Stricter: the excuses for resends and lost keys are gone. Read, not run. A resend can still state another count than its bill, so a fault test that meets that bug will fail |
| Simulator: cached counts | Stricter. A request with only resends still gets a range. The count that a resend states is not compared with the bill |
| `proof/oracle.py` | It follows the stop token's new finish. The expected text is the same |
| `test_maintenance.py`, since 0c798839 | Stricter: the load is refused, and must not start at the `undrain` |
| `test_key_lookup.py`, `test_disks.py`, `test_ledger_process.py`, `test_whose_limits.py`, `test_drains.py` | Each asserted a bug. The replacements are as exact |
| `min_tokens`, in `test_text.py` and `..._is_text_as_in_vllm` | They asserted what A9 forbids |
| `test_histories.py`, `test_numbers.py` | Each contradicted an expected failure on the same input, which now passes |
| `test_what_the_model_reads.py`, `test_text_on_a_ring.py` | A 400 became the right order, and late thinking comes apart. Both are exact |
| The users of `rot` | The same assertions. Two of them no longer go through the command |
| `test_loads.py`, `test_what_a_failed_load_fetched_is_kept_with_no_budget` | The same assertions, on a source with hashes for ETags. Their old scenes were not put back, since the expected failure for W4 shows the cause |
| `test_leaving.py` | The expected failure wanted a lone gateway left, for nowhere. Its replacement is also on real processes |
| `test_a_stream_waits_for_a_stage_that_takes_longer_to_load_than_stall_s` | **A fault test whose times changed,** both by 11 s. Accepted: loading still outlasts `stall_s` by 5 s, and on busy cores the old form needed a wait that F1 forbids. Each form passed once on the fix |
| `test_stated_waits.py` | Stricter: its exact test now passes, and replaces the loose one |
| The tests of a leaked loader's key | Expected failures again, since dbe7b6b9 undid the fix |
| The other edits to guarantees.md | Narrower limits, or ones that 0.8.0 had on another page (A13, S1) |
| Safeguards' entries | Five of the six changed ones were run, and each was caught. The seal's only follows a new name |
| All others | New names, fields and imports, or stricter |

## Three scripts that needed replacements

Each exits 2 on today's program. The replacements have the old names, with `-strict`.

| Script | Why it was wrong | Its replacement | Before the fix | Today |
|---|---|---|---|---|
| `stop-token-makes-a-draft-call.py` | It wants late thinking as content | Dropping that line is too weak, since that draft now comes back as thinking. So it also asks after a colon, and allows no call at all | Six drafts made, on b53a1cce | Passes |
| `mirrors-give-a-mixed-model.py` | It wants some load to succeed while the mirrors differ | A refusal must name that cause and save nothing, and a load must succeed once they agree | 9 of 60 mixed, on b53a1cce | 60 refused, and then one right |
| `k18-generation-number-twice.py --control` | It wants a halted loader to load, and exits 2 on 0c798839 too | It demands the halt, runs `recover`, and wants a higher number | The trigger gets 2 twice, on 0c798839 | Passes |

Every control passed on both programs. Each case ran once.

## The text layer's later tests, without their fixes

The tests of 51dd3ad6, 3ee58d90, b39763d6, 17bbe44c, 133954e3 and 09322a8e ran on the source of each one's parent. Every one failed in at least
one case, but for `test_a_continued_mention_opens_no_thinking_wherever_it_was_cut`, which fails before its own fix, b22e955a.
`test_equal_mirrors_of_different_ages_are_no_half_upload` shows its bug only with hashes for ETags.

## Tests that depend on the clock

| Test | Verdict |
|---|---|
| `test_a_load_that_goes_round_a_hung_host_does_not_wait_for_the_broken_ring_s_room` | It gave a whole load 20 s. Now it waits for the event, and a test of the core holds the wait for room to between 5 and 10 s |
| `test_a_gateway_that_hangs_while_it_stops_is_left` | It raised if the gateway finished before the pause. Mended, though such a run shows nothing |
| `test_standstills.py` | Limits kept. With six tests on two cores, the worst of three runs took 6.9 s of 15, 11.7 of 45, and 4.3 of 20 |
| `test_faults_in_a_drain.py` | Its waits are the faults' lengths. Under that load, the dead gateway was back after 13 s of 30 |
| `test_a_member_whose_program_dies_is_started_again`, `test_a_rotation_locks_a_copy_out_of_a_running_store` | Each passed once on one core. **Not mended:** under heavy load, their authors saw the first time out in `up` once, and the second take 240 s |

## Read afterwards by another model, which wrote none of them

- `test_a_paused_ring_keeps_its_cache_as_long_beside_a_load_that_goes_round_a_host` demands the promised `hung_s` again. Accepted.
- `test_a_run_in_a_backup_does_not_vouch_for_an_absent_node_s_new_disk[True]` now demands a gap where it demanded none. The
  ledger cannot tell that disk from an old copy, and a gap is the safe side. Accepted.
- The testers' `refused-load-replaces-the-password.py` exits 2, since its stale load is now refused earlier, in other words.
  With exit status 1 taken for the refusal, it passes, and it still shows the bug on 0.8.0. Nobody else has checked that change.
- Their `failed-fetch-is-thrown-away.py` exits 1 again. Its outage now meets the command's own full read of the source, which a
  retry repeats. That is the known issue of manifests that save no download.
