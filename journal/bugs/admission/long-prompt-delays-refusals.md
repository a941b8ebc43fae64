# A long prompt delayed the refusals of a full ring

Found by a reviewer, a model, who [put a test's bound of 20 s back](../../reviews/loosened-and-flaky-tests.md) (K56).

**How it showed.** While 2,500 streams filled a simulated ring, 69 of 162 prompts waited for 20 to 32 s, mostly for a refusal.

**Cause.** A full ring starts no new prompt. But the rows of one that had started, or of a replay, reset the clock by which a queue counts as stuck.

**Fix.** The time for which new prompts are shut out counts too. Replays stop that clock, and do not reset it.

**Test.** `test_a_long_prompt_delays_no_refusal_of_those_that_streams_shut_out`.

**What remains.** One of the 162, of 8,000 tokens, has started and takes 23 s. It shares an eighth of each round with one of 30,000.

**Cost.** A prompt is refused after `queue_s`, though the streams may end soon after.
