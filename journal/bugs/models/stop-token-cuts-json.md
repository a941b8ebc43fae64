# A stop token cut JSON, with `stop`

Found by an independent tester, a model: part `models`, script `stop-token-cuts-json.py`.

**How it showed.** The answer was `{"town": "Lund",`.

**Cause.** A token of `stop_token_ids` was allowed wherever the grammar took its text.

**Fix.** Like an end token, it is allowed only once the answer is whole.

**Tests.** `test_a_stop_token_does_not_cut_json`, on real processes.
