# The rate counted some prompts twice, and flex work took all of it

Found by an independent tester, a model: `scored-prompt-counts-twice-against-the-rate.py`, `resumed-stream-counts-its-prompt-again.py` and two leads.

**Invariant.** The rate charges an answer's tokens as its bill does, however often its stream is resumed.

**How it showed.** At 6,000 tokens a minute, scoring got a 429 after 3,500 tokens, and so did the request after one resumed stream of 4,550.
While a tenant's flex queue waited for its rate, all of its ordinary requests got 429, and 4,400 such requests cost a gateway half a core.

**Cause.** An answer's entries include its prompt's scores, and each resume counted as a new prompt. The flex queue took the rate the moment that
it was free, and compared all rings for each request at each tick.

**Fix.** Only completion tokens count. A resume counts no prompt if its event id has the tag of a ring, which no client can forge. That
covers a stream that no head held, too. A tenant's flex work waits while it is half a minute ahead, unless all its work is flex. [The table of sizes](../../decisions/sizes.md) has the queue's cost.

**Tests.** In `tests/gateway/test_grants.py`, from `test_scores_count_only_as_the_prompt_that_they_score` on. Both scripts pass.

**Cost.** A tenant can have a true stream's prompt read again without using its rate, within its share of the ring. A resend from the start still counts again,
since all of it is computed again.
