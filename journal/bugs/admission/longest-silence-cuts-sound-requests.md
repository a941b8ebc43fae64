# The longest silence cut and refused sound requests

Found by independent testers, which are models: `admission`, `reload-stalls-long-prompts.py` and `upgrade-cuts-preempted-answer.py`,
and `gateway`, `long-prompt-is-always-refused.py`. All came from the fix in [bugs/admission/silences-without-bound.md](silences-without-bound.md).

With no fault, two long prompts across a reload both ended `stalled` after 180 s of being read. An idle ring of 100 rows/s refused
20,000 tokens for ever. A new gateway cut a preempted answer of an older head, which gives no turns. 325b3d3 ended none of these.

The gateway counted only tokens against the silence, and the head refused what it could not read in that time. Now a head's
`Progress` names the sessions that advance: their own rows have returned, or they are pressed while other pressed rows leave, a
turn runs out or an older placement drains. That restarts the silence. An older head cannot say, so all its progress counts. No prompt is refused for its
length. After more than three losses with no token, rows no longer count, so a ring that keeps losing a prompt cannot hold it for ever.

This also closes the known issue of begun answers that ended when a slow ring had too much to read again.

Tests: `test_steady_progress_is_no_stall`, which is back to its old length, `test_a_prompt_that_is_read_and_lost_again_and_again_is_ended`,
and in `tests/head/` those that use `longest_standstill`. The test that asked for the refusal now asks for the answer.

Cost: the time to a token is again bounded by rows, and not by one number. Older heads keep their unbounded pauses until they are upgraded.
