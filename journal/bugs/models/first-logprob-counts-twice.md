# OpenAI's stream helpers counted a choice's first log probability twice

Found by an independent tester, a model: part `clients`, script `first-logprob-counts-twice.py`.

**How it showed.** A gathered stream had nine entries where the whole answer had eight, which changed the ranking of choices.

**Cause.** The helpers start a choice from its first chunk, and then add that chunk too. OpenAI's own first chunk has only the role.

**Fix.** If a choice's first chunk would have log probabilities, one with only the role comes before it.

**Test.** `test_openai_s_stream_helper_counts_each_log_probability_once`.
