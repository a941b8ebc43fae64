# Requests that a gateway had held passed `sessions`

Found by an independent tester, a model: `stress`, `held-requests-pass-sessions-limit.py`.

With `sessions = 20`, 200 requests that arrived in a swap's silence all ran at once.

A gateway marks such requests as resumed, and the head applied no limit to those. The mark now excuses only the wait: every client's
request that has had no token needs a seat, within the plan's and its tenant's limits. So a prompt that loses its ring before its
first token can now get a 429 from a full one.

Test: `test_requests_that_a_gateway_held_keep_to_the_limits_on_sessions`.

**Cost.** Not measured.
