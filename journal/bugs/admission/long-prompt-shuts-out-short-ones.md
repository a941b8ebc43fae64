# One long prompt shut out short ones

Found by an independent tester, a model: `admission`, `long-prompt-shuts-out-short-ones.py`. It came from
[bugs/admission/silences-without-bound.md](silences-without-bound.md).

While a ring of 400 rows/s read 30,000 tokens, 45 of 45 short prompts of the same tenant got 429, and 25 of 45 of another's.

Any prompt that took over 58 s was pressed from its first row, took seven eighths of the prefill, and left the rest only to other tenants.
Now a long prompt has as long as it takes at 40% of top speed, so it is pressed only when it gets less. Pressed work takes the share that
it needs, worked out each tick, and what others leave. Its own tenant's other prompts share the rest, unless the ring has too many streams.

The longer allowance could have let a preempted prompt stand still past the gateway's limit, so it is also pressed once none of its rows
has been read for 80% of the silence.

Tests: `test_a_long_prompt_shuts_out_no_short_ones`, `test_a_pressed_prompt_leaves_its_own_tenants_short_ones_a_part` and
`test_a_prompt_with_time_to_spare_does_not_stand_still_without_room`. Cost: a long prompt on a busy ring has its first token later.
