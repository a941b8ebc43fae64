# A resend drew other requests to a canary

Found by an independent tester, a model: part `f-gateway`, script `named-request-moves-traffic-to-canary.py --resend`.

**How it showed.** A few-shot request that had named a canary was resent by its completion id. The canary, at 1%, then answered
100 of 100 other requests with that opening.

**Cause.** [The earlier fix](canary-share-moves-conversations.md) set a request apart only by its header, and only if the gateway already knew the generation.

**Fix.** The router does it, at the one place where every tied request gets its ring, whatever tied it: a header, an id or a key.
A request is set apart if it would move its conversation's home to a canary, or away from one.

**Tests.** `test_a_resend_to_a_canary_draws_no_other_request_there` and
`test_a_request_that_names_the_main_generation_takes_no_conversation_off_a_canary`.

**Cost.** One more lookup for a tied request, not measured. A gateway of an earlier release sets nothing apart, so until all are upgraded
a request that names a canary through one can still draw others there.
