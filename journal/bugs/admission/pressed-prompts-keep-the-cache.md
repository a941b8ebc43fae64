# Two long prompts kept another tenant out of the cache

An independent tester, which is a model, found it (`stages`: `pressed-prompts-take-the-whole-cache.py`,
`pressed-prompts-pause-another-tenants-streams.py`). It came in with pressing, so 325b3d3 does not have it.

**How it showed.** One tenant's two prompts of 30,000 tokens held 98% of the cache. Another tenant was refused 19 times of 22, and its streams paused for up to 27 s.

**Cause.** A pressed session is never preempted, so that it gets to its next token, and long prompts are pressed almost at once.

**Fix.** A pressed prompt of a tenant beyond its share gives way to a tenant within its own. It keeps its whole blocks in the prefix cache, and once it starts again it has a
turn, in which nobody takes its room. The scripts now give 0 refusals of 22, and pauses under 2 s.

**Tests.** In `tests/head/test_silences.py`: `test_pressed_prompts_keep_no_other_tenant_from_its_share_of_the_cache`,
`test_pressed_prompts_pause_no_stream_of_a_tenant_within_its_share` and `test_a_begun_answer_within_its_share_does_not_wait_for_a_pressed_prompt_s_room`.
`test_a_prompt_whose_room_a_begun_answer_waits_for_is_not_held_to_its_share` had another tenant's answer wait for that room, which is the bug. The answer is now the same
tenant's, and the test still fails without the rule that it is for.

**Cost.** Such a prompt is answered later, and runs again the blocks that were evicted meanwhile. That was not measured.
