# A localhost page was refused, and repeated header fields were not counted

Independent testers, which are models, found both (`clients`: `localhost-page-refused.py`,
`small-departures.py`).

**Cause.** A gateway with no keys let a localhost page's request in, but gave it no CORS headers. The limit of
128 fields counted names.

**Fix.** Such a page gets the headers, and every field counts.

**Test.** `test_a_page_on_localhost_may_use_a_gateway_with_no_keys`, `test_bad_requests_get_a_clear_refusal`.

**Cost.** Not measured.
