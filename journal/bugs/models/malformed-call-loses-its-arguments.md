# A malformed call was returned as sound, with no arguments

Found by an independent tester, a model: part `models`, script `malformed-call-loses-its-arguments.py`.
Another, of part `clients`, found more cases: `early-brace-drops-arguments.py` and `malformed-second-call-passes.py`.

**How it showed.** `{"name": "delete_rows", "args": {"where": ...}}` became `delete_rows()`.

**Cause.** The parser took the keys that it knew, and passed over all others, also after arguments that it had streamed.

**Fix.** A call is a name and arguments, and at most an id or a type that looks like a call's. Anything else after a marker finishes with `length`.
It is content if nothing has been sent. Otherwise the rest is added to the arguments, so that no client can parse and run them.

**Tests.** `test_a_malformed_call_cannot_be_run_and_loses_nothing`. `tests/api/test_text_on_a_ring.py` has it on real processes.

**What failed.** The tester suggested allowing any `id`, but `{"name": "delete_user", "id": "7"}` then loses its argument.
After a brace too many I at first only changed the finish reason, which left a call that could be run.

I also returned a surplus call under `"parallel_tool_calls": false` as content, so that no text would be lost. Sent back, that content comes
before the real call, and would take its result. So it is still left out.
