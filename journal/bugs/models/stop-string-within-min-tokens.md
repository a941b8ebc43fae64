# A stop string within `min_tokens` was sent

Found by an independent tester, a model: part `clients`, script `min-tokens-sends-stop-string.py`.

**How it showed.** A stop string in the third token was sent under a `min_tokens` of 6.

**Cause.** The two fields collide, and the manual named only end tokens.

**Tried first.** Only the manual was corrected, to follow vLLM. That looks for stop strings only after `min_tokens`, and its
`tests/detokenizer/test_min_tokens.py` expects the earlier ones in the text. But the promise that a stop string is never sent stayed broken.

**Fix.** A stop string ends the answer wherever it comes. `min_tokens` bars only the tokens that end an answer, as 0.8.0's manual had it.
Refusing the two together would have broken requests whose stop string never matches.

**Test.** `test_a_stop_string_within_min_tokens_is_not_sent`.

**Cost.** Such an answer is shorter than `min_tokens`, and differs from vLLM's and 0.8.0's.
