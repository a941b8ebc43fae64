# A stop string hid a waiting call

Found by an independent tester, a model: part `fixes-text`, script `mention-of-think-loses-the-call.py`. It came with this round's fixes.

**How it showed.** After a mention of `<think>`, `"stop": "</tool_call>"` made a whole call content, with the finish `stop`.

**Cause.** Waiting calls were discarded with no note.

**Fix.** A tag that stands as a word of a sentence, after a word and a space and before a space or punctuation, is a mention
(`backends/think_tags.py`). Calls after it still wait for a closing tag, but are made however the model or a stop string ends the
answer. That also mends a call that more text followed. After any other open tag, a stop string gives `length`.

**What cannot be mended.** At a stop string, `Well:<think>I could CALL` is the start both of a draft that would be rejected and of a
call. The explicit `length` stays there. Making such calls was the tester's other suggestion, and would run rejected drafts.

**Tests.** `test_a_call_after_a_mention_is_made_at_a_stop_string` and `test_a_stop_string_that_discards_a_waiting_call_says_so`, on
real processes.

**Cost.** A model that begins to think in mid-sentence, with a space after the tag, and is stopped at its draft, has that draft made.
