# A result whose call was waiting got 400

Found by an independent tester, a model: part `fixes-text`, script `waiting-result-is-refused.py`. It came with this round's fixes.

**How it showed.** Calls A and B, then B's result, a user's text, and A's result: all three APIs refused it.

**Cause.** A's place was filled with `[no result]` before later messages were read.

**Fix.** All of an answer's results are paired first. Each is then shown after those of earlier calls.

**Test.** `test_a_result_waits_for_an_earlier_call_s_across_other_messages`, on real processes.

**Cost.** B's result is shown after the user's text.
