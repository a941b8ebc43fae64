# The resend of a stream that waited 40 s states another cached count

Ended by a rule in 0.11.0. Found by an independent tester, a model: `fixes-bills`, `late-stream-s-resend-states-another-count.py`.

**How it showed.** The stream stated 160 cached tokens, and its resend by id stated 0. The bill had 160.

**Cause.** A resend takes [the count from the id](resend-stated-another-count.md). A stream that waits 40 s gets its id
before its first token, when there is no count yet.

**What failed.** Commit 3d56c312 left `X-Request-Id` out of the early 200. A transport then pinned the generation with no id to resume by.
When its gateway died, the stream was billed its own prefill as cached, or was lost during a reload. A tester, a model, showed that
(`fixes-bills`, `waiting-stream-is-lost-with-its-gateway.py`). `test_a_retry_gives_the_answer_that_the_headers_have_named` failed too.

**Impossible for an id that an earlier release gave out with no count.** With no store, a first sending that found 160 tokens and one
that found none leave the same id, and the same cold ring. Any stated count is wrong for one of them. A refusal or a wait for the ledger
breaks the promise that a resend by id needs no store. The bill is right.

**Fix.** Such a resend states no count. Its usage omits the field, and its event ids leave the count empty, so that a resumed
stream omits it too. Stating 0 would be another wrong count. See `tests/gateway/test_cached_counts.py`.

**Cost.** OpenAI's schema for `/v1/responses` requires `input_tokens_details`, so a client that validates strictly rejects that rare
resend. The Python SDK does not validate by default.
