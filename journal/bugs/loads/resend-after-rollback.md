# A resend after a rollback got 429, or the rejected weights

Independent testers, which are models, found it (`record`: `resend-after-rollback.py`; `clients`:
`resend-after-rollback-gets-429.py`). That a resend which had waited for its ring would be answered was their
lead, from the code.

**Cause.** The router let any resend past a closed generation. The head refused it as overload, unless it was
marked `resumed`.

**Fix.** A generation that was rolled back takes only a request that already has tokens of it at this gateway.
Others get 410.

**Test.** `test_a_resend_to_weights_that_were_rolled_back_is_told_so`,
`test_a_resend_that_waited_for_its_ring_through_a_rollback_is_not_answered`.

**Cost.** Not measured.
