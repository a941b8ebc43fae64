# A chat gave tool results to the wrong calls

Found by an independent tester, a model: part `models`, script `chat-swaps-tool-results.py`.
Another, of part `clients`, found more cases: `lone-result-goes-to-first-call.py`.

**How it showed.** With results sent as they finished, "Ann owes 900" and "Bob owes 900" had one prompt.

**Cause.** Most templates show only the order of results, and only two of the three APIs sorted them.

**Fix.** `api/results.py` pairs them for all three. Sorting alone was not enough. A missing result shifted the later ones, so `[no result]`
now holds its place. Calls in neighbouring messages become one answer. A result for which no call waits gets a 400.
Mistral's ids of nine characters no longer collide.

**Tests.** `test_a_conversation_has_one_prompt_by_every_api_and_shares_it_with_no_other`, over the published templates that `trl` collects.
`tests/api/test_text_on_a_ring.py` has it on real processes.

**What failed.** I first reordered only the template's messages. Routing indexes those by the places of the plain pairs, so both must change.

**Cost.** A result with an unknown or repeated id, or for an earlier answer's call, was accepted and now gets a 400. The rules are of version 7.
