# A copy that named the main generation took a conversation off a canary

Found by an independent tester, a model: part `g-gateway`, script `named-main-takes-conversation-off-canary.py`.

**How it showed.** Each first turn was also sent with `Ringserve-Generation: 1`. That copy came first and ended last, and 22 of 22 conversations left the canary.

**Cause.** [The router](resend-draws-others-to-a-canary.md) set a request apart only if its conversation already had a home on the canary.
The copy had none yet, kept the shared key, and overwrote the home when it finished.

**Fix.** A request that names a main generation is also set apart if, with no header, a canary would take it.
That alone would send the next turn of a conversation that began with the header to the canary. So a turn with no home also looks for one that was set apart on a main generation.

**Tests.** `test_a_named_copy_that_outlasts_a_first_turn_takes_it_off_no_canary` and `test_a_conversation_that_began_by_naming_the_main_generation_stays_there`.

**Cost.** While a canary has a share, a hash and a lookup more for a later turn with no home. Not measured.
The second turn of a conversation that began with the header picks its ring by its opening, and so may miss its cache.

**Still open.** A gateway of an earlier release sets nothing apart.
`test_a_request_that_names_a_canary_through_an_older_gateway_draws_no_other_there` is expected to fail.
