# The resend of a stream that waited 40 s states another cached count

Found by an independent tester, a model: `fixes-bills`, `late-stream-s-resend-states-another-count.py`.

**How it showed.** The stream stated 160 cached tokens, and its resend by id stated 0. The bill had 160.

**Cause.** A resend takes [the count from the id](resend-stated-another-count.md). A stream that waits 40 s gets its id
before its first token, when there is no count yet.

**Fix.** The early status line names only the generation, as the manual allowed. The id comes with the first chunk, and has the count.

**Test.** `test_a_stream_that_waited_gives_out_only_an_id_whose_resend_states_its_count`.

**Impossible for an id that an earlier release gave out with no count.** With no store, a first sending that found 160 tokens and one
that found none leave the same id, and the same cold ring. Any stated count is wrong for one of them. A refusal or a wait for the ledger
breaks the promise that a resend by id needs no store. The bill is right.
`test_a_resend_by_an_earlier_release_s_id_states_the_first_count` is expected to fail.

**Cost.** Such a stream has no `X-Request-Id`. If it is cut before its first token, its retry is a new request. The first is not billed.
