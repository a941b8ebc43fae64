# A call with no opening brace passed for a mention

Found by an independent tester, a model: part `clients`, script `call-with-no-brace-passes.py`.

**How it showed.** The second of two calls lacked its brace, or was XML. The answer finished as sound with only the first.

**Cause.** A marker with no object was taken for a mention, and nothing was noted.

**Fix.** If such a marker begins a line or follows a call, and its frame holds the name of an offered tool, the answer finishes
with `length`. Without the name, an answer that only shows the format would be called cut.

**Tests.** Three more cases of `test_a_malformed_call_cannot_be_run_and_loses_nothing`.

**Cost.** None.

**A bug that this caused.** A mention's frame ran on into the next sound call, which was then called cut (a model's
`mention-spoils-a-sound-call.py`). The next marker now ends it: `test_a_mention_of_the_marker_spoils_no_later_call`.
