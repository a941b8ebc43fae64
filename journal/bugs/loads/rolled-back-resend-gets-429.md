# A resend to a load that was rolled back got 429 from a gateway that had not heard

Found by an independent tester, a model: part `t-record`, script `rolled-back-resend-gets-429.py`.

**How it showed.** With the gateway cut off from the loader, the client was told to try again, which could never work.

**Cause.** The head's refusal named the rollback, but routing went only by the assignment.

**Fix.** A request that is tied to a generation, and that a head has turned away for a rollback, gets 410.

**Test.** `test_a_gateway_that_missed_a_rollback_gives_410_to_a_request_for_that_generation`. The cost was not measured.
