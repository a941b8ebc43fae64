# A stop string hid a waiting call

Found by an independent tester, a model: part `fixes-text`, script `mention-of-think-loses-the-call.py`. It came with this round's fixes.

**How it showed.** After a mention of `<think>`, `"stop": "</tool_call>"` made a whole call content, with the finish `stop`.

**Cause.** Waiting calls were discarded with no note.

**Fix, in part.** Such an answer finishes with `length`.

**Test.** `test_a_stop_string_that_discards_a_waiting_call_says_so`, on real processes.

**Still open.** The call is not made, so the script still fails. At the stop it looks like a draft that the model was about to reject.
`test_a_call_after_a_mention_is_made_at_a_stop_string` is expected to fail.
