# After `replace` in a drain, other gateways could neither resume nor resend

An independent tester, which is a model, found it (`record`: `move-in-a-drain-ends-resuming.py`).

**Cause.** The answers stayed on the outgoing placement, so the new one looked empty, and an idle gateway called it drained.

**Fix.** A gateway counts the sessions of all the ring's placements.

**Tests.** `test_a_draining_ring_takes_resends_at_every_gateway_after_a_live_move`,
`test_another_gateway_can_still_resume_a_stream_of_the_draining_ring`.

**Cost.** None known.
