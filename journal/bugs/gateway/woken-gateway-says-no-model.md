# A gateway that was paused through a reload said that no model was loaded

Found by an independent tester, a model: part `t-record`, script `woken-gateway-says-no-model.py`.

**How it showed.** All 30 requests that waited at the paused gateway got 503 as it woke, while the new generation served.

**Cause.** The old head's refusal retired the only generation before the next assignment was read.

**Fix.** A gateway that a head has shown to be behind holds new requests, as it does before its first assignment.

**Test.** `test_a_request_waits_for_the_assignment_when_a_head_tells_of_a_retirement_first`.

**Later.** With no loader, a request that had been opened on the retired ring then waited for two minutes, as for a recovery, and ended in `stalled`. The fault test
`test_a_stale_gateway_and_a_stale_head_that_agree_answer_nothing` caught that, and is unchanged. Such a request now drops its draft, and waits as one that no ring has taken:
`test_with_no_loader_such_a_request_waits_only_as_one_that_no_ring_has_taken`.

**Cost.** After an `unload`, a gateway that is cut off from the loader refuses after `queue_s`, and not at once.
