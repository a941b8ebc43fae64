# A request's own interrupted prefill was billed as cached

Found by an independent tester, a model, in the part `bills`, with `own-prefill-billed-as-cached.py`.

**How it showed.** A new prompt of 8,000 tokens had about 6,000 cached and 8,007 rows, after its client gave up and
resent, or its head's agent restarted.

**Cause.** The count was that of the session which gave the first token, and that found the request's earlier blocks.

**Fix.** A head tells the gateway which rows of a prompt it sends, and the gateway takes them off what a replay on that
ring finds. So the response and the bill agree. An earlier sending's rows are taken off by the ledger, which alone knows
them.

**Tests.** `test_a_prefill_that_lost_its_agent_is_not_cached`, `test_a_prefill_that_its_client_gave_up_is_not_cached`.

**Options that were not built.** Correcting only the ledger bills less cached than the response says, which
`final-bills.md` had rejected. Telling of rows when they return misses those that the stages finish after the head has
died.

**Cost.** One small message to a gateway for each step that reads its prompts. If rows were sent and never ran, and
another request computes just those before the replay, they are in neither `rows` nor `cached_tokens`.
