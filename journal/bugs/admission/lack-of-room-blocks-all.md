# One request that lacked room blocked all tenants

Found by an independent tester, a model: `stress`, `one-paused-answer-blocks-all-tenants.py` and `huge-prompt-blocks-all-tenants.py`.

While one large request waited for room, other tenants' tiny prompts got 429 from a cache that was 13% used.

Only tenants that held less than the waiting one could pass it, and it held nothing. The head now compares what each would hold
once started. A large answer that is passed for long still gets its turn ([bugs/admission/silences-without-bound.md](silences-without-bound.md)).

Test: `test_a_large_request_that_lacks_room_lets_small_ones_of_other_tenants_pass`.

**Cost.** Not measured.
