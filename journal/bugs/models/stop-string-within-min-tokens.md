# The manual did not say that `min_tokens` outranks `stop`

Found by an independent tester, a model: part `clients`, script `min-tokens-sends-stop-string.py`.

**How it showed.** A stop string in the third token was sent under a `min_tokens` of 6.

**Cause.** The two fields collide, and the manual named only end tokens.

**Fix.** None: this is a correction of the manual. vLLM looks for stop strings only after `min_tokens`, and its `tests/detokenizer/test_min_tokens.py`
expects the earlier ones in the text. ringserve does the same, so the script still fails.

**Tests.** `test_a_stop_string_within_min_tokens_is_text_as_in_vllm`.
