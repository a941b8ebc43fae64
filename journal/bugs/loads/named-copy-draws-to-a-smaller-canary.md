# A copy that named a canary drew a conversation there after its share had fallen

A lead of an independent tester, a model, with no script. I reproduced it on the gateway's core, and not on processes.

**How it showed.** An opening had reached a canary, whose share was then lowered. A new conversation with that opening began on the main generation, beside
a copy that named the canary and ended later. Its second turn went to the canary.

**Cause.** [The router](named-copy-takes-turn-off-canary.md) did not set the copy apart, since the opening's home was still on the canary. Its end wrote that home back.

**Fix.** A request that is tied to a canary is set apart unless that canary would also take it untied.

**Test.** `test_a_copy_that_names_a_canary_whose_share_has_fallen_draws_no_conversation_there`.

**Cost.** One more lookup for such a request, not measured. Conversations with the very same opening still share one home.
