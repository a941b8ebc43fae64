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
