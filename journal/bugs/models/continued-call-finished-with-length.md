# A message that was continued after `<tool_call>` finished with `length`

Found by an independent tester, a model: part `fixes-text`, script `prefilled-marker-finishes-with-length.py`.

**Cause.** [The check for a call with no opening marker](call-with-no-opening-marker.md) saw only the answer, and not the text that it continued.

**Fix.** If that text ends in a call, or within its opening marker, the first closing marker is that call's.

**Test.** `test_a_call_whose_marker_is_in_the_continued_message_is_not_malformed`, on real processes.
