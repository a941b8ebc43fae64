# Half of a pair of calls passed for a sound answer

Found by an independent tester, a model: part `clients`, script `call-with-no-opening-tag-passes.py`.

**How it showed.** One of two calls lacked `<tool_call>`. It became content, and the other was returned with `tool_calls`.

**Cause.** Only an opening marker showed that a call was meant.

**Fix.** So does a closing marker right after an object that names a tool. It stays content, and the answer finishes with `length`.

**Test.** `test_a_call_with_no_opening_marker_is_said_to_be_malformed`, on real processes.

**Cost.** An answer that only shows such half a call finishes so too.
