# Two long prompts took another tenant's share

Found by an independent tester, a model: `admission`, `long-prompts-shut-out-others.py`. It came from
[bugs/admission/silences-without-bound.md](silences-without-bound.md), and [bugs/admission/long-prompt-shuts-out-short-ones.md](long-prompt-shuts-out-short-ones.md)
had mended it for one prompt only.

While a ring of 400 rows/s read two prompts of 30,000 tokens, 42 of another tenant's 60 short ones got 429. 325b3d3 refused none.

Each prompt was allowed time for its own rows, but the head added up the rows of all. So both were pressed at once, and took seven
eighths of the prefill. A longer allowance would only have moved the bug to three prompts. The rule is now that **only a begun answer
takes from other tenants**:

- A prompt is pressed for its own tenant's rows alone, and is charged to that tenant. It is sure of about half of the tenant's share.
- It goes ahead of the rounds only where nearly all streams are its tenant's, and then in short steps if other tenants are there.
- While a begun answer's turn waits for its room, it goes as that answer would. Otherwise the answer would pause for longer than before.

The first version made reloads worse: in a model of the ring, 73 of 200 short prompts on the new generation were answered, against 187 before.
Prefill steps went to the generation with the earliest deadline, whoever's it was, and two late prompts always had that. 325b3d3 answers
80 there. Generations now divide those steps by the weights of their waiting tenants, and all 200 are answered.

Tests: `test_two_long_prompts_leave_another_tenant_its_share`, `test_long_prompts_that_are_pressed_get_no_short_ones_refused`,
`test_a_long_prompt_is_read_in_time_beside_its_own_crowd_and_another_tenant` and `test_long_prompts_of_one_generation_leave_the_other_its_share`.

Cost: beside busy tenants, long prompts have their first tokens about as late as in 325b3d3. In the model that was 194 s for both, against 84 and 169 s.
