# A request that waited to be parsed had no time limit

Independent testers, which are models, found it (`clients`: `queued-body-waits-in-silence.py`): no byte in 100
s.

**Cause.** All timers were in the core, which sees a request only once it is parsed.

**Fix.** The site refuses one with 429 after 30 s, and the early 200 is timed from the body's arrival.

**Test.** `test_a_body_that_waits_to_be_parsed_is_refused_before_a_proxy_would_give_up`.

**Cost.** Not measured.
