# The busiest tenants left out those with long or cancelled streams

Found by an independent tester, a model: `page`, find 1.

**How it showed.** Two tenants with 85% of all output were not listed. One held long streams, and the other closed each of its own.

**Cause.** A gateway counted a tenant only for a whole answer, and then for all of its tokens at once.

**Fix.** A prompt counts at its first token, and each token when it is made. Whole answers still give the mean times, now weighted by answers.

**Tests.** `test_a_tenant_whose_answers_are_long_is_among_the_busiest` and `test_so_is_one_that_closes_each_of_its_streams`.

A later tester, a model, found that a resumed stream then read five times too fast (`resumed-stream-reads-too-fast-in-status.py`). Its time since the resume was divided by all of its tokens.
Only the new ones count now: `test_a_resumed_stream_s_token_gap_leaves_out_the_tokens_that_its_client_had`.

**Cost.** One update of a dictionary for each token, which was not timed by itself. A gateway of 0.14.0 still reports only whole answers.
