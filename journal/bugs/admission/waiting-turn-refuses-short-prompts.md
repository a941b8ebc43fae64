# An answer that waited for its turn got short prompts refused

A lead of an independent tester, a model: `admission`, `turn-shuts-out-other-tenants.py --fast`.

With `queue_s = 2`, 13 of a small tenant's 90 requests got 429 while large answers took turns, though the cache had room for them.

Once an answer's turn was due, no other prompt could start, so that none took the blocks which were being freed for it. But it may
have to wait for another's turn to end, and nothing is freed meanwhile. Now it pauses others, and keeps everyone out, only when that
will give it enough. Until then other tenants' short new prompts pass. Long ones and paused answers do not, since they could not be paused again soon.

Test: `test_short_prompts_pass_an_answer_that_waits_for_anothers_turn_to_end`. No cost was seen.
