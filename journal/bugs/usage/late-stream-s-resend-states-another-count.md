# The resend of a stream that waited 40 s states another cached count

Found by an independent tester, a model: `fixes-bills`, `late-stream-s-resend-states-another-count.py`.

**How it showed.** The stream stated 160 cached tokens, and its resend by id stated 0. The bill had 160.

**Cause.** A resend takes [the count from the id](resend-stated-another-count.md). A stream that waits 40 s gets its id
before its first token, when there is no count yet.

**Fix.** None yet.

**Tests.** `test_a_resend_by_an_id_that_left_before_its_first_token_states_the_first_count` is expected to fail.

**Cost.** None.
