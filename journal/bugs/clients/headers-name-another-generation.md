# The headers named one generation, and another answered

Found by an independent tester, a model: `clients`, `header-names-another-generation.py`.

**How it showed.** A gateway died after an early 200 and before the first token. Generation 2 answered under generation
1's headers.

**Cause.** With no event id, the retry was a new request.

**Fix.** Once the caller has headers that name an answer, a retry sends that id as its key, and that generation. The
generation is sent too, since a proxy may replace `X-Request-Id`.

**Tests.** `test_a_retry_gives_the_answer_that_the_headers_have_named` in `tests/faults/test_transport_on_gateways.py`.

**Cost.** Such a retry ends in an error if the named generation has gone.
