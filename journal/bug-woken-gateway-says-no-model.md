# A gateway that was paused through a reload said that no model was loaded

Found by an independent tester, a model: part `t-record`, script `woken-gateway-says-no-model.py`.

**How it showed.** All 30 requests that waited at the paused gateway got 503 as it woke, while the new generation served.

**Cause.** The old head's refusal retired the only generation before the next assignment was read.

**Fix.** A gateway that a head has shown to be behind holds new requests, as it does before its first assignment.

**Test.** `test_a_request_waits_for_the_assignment_when_a_head_tells_of_a_retirement_first`.

**Cost.** After an `unload`, a gateway that is cut off from the loader refuses after `queue_s`, and not at once.
