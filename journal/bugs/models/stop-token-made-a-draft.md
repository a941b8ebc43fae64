# A stop token made a call of a draft

Found by an independent tester, a model: part `clients`, script `stop-token-makes-a-draft-call.py`.

**How it showed.** With `</tool_call>` in `stop_token_ids`, a call that the model drafted in late thinking came back as sound.

**Cause.** The sampler reported a caller's stop token as the model's own end.

**Fix.** A stop token that is no end token finishes as a stop string does. The script first asserts that late thinking is content,
which [no longer holds](thinking-after-text.md). It passes without that line.

**Tests.** `test_a_stop_token_makes_no_call_of_a_draft`, on real processes.

**Cost.** A special stop token is no longer listed in `logprobs`.
