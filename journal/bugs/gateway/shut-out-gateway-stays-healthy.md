# A gateway that every ring had shut out still passed `/health`

This was a lead from reading the code. An independent tester, a model, then showed it on processes: part `core`, script
`cut-off-gateway-refuses-all-but-is-healthy.py`.

**How it showed.** A gateway that is cut off from the loader misses a drain. The heads then close to it, and refuse all its
new requests, but `/health` stayed 200. With three such rings, a request could be refused while a fourth was open.

**Cause.** The gateway took those refusals for overload.

**Fix.** They no longer count towards the three refusals after which a client is told. And `/health` is 503 once every ring
in use has refused in this way, until one reports that it is open or a new assignment comes. A head's report alone will not
do: one that has missed an undrain also says that it is closed, and yet takes the requests of a gateway that has heard.

My first fix missed a rollback, which a head's host refuses in another place and gave no reason for. It now does.

The tester also showed it after a live move, where each request hung for 60 s: the old head sent every new session back
as lost, and reported itself healthy. Its report now says that it has handed over, and gateways then send it nothing new.

**Tests.** `test_a_gateway_that_missed_drains_tries_every_ring_and_is_unhealthy_if_all_have_closed` and
`test_a_gateway_that_missed_a_move_finishes_its_answers_and_is_unhealthy`.
Cost: the first request is still refused, since that is how the gateway learns. A report has one more field.
