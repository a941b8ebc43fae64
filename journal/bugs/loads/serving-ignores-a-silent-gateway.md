# `serving` was reported while a cut-off gateway used the old weights

Found by an independent tester, a model: `serving-ignores-a-cut-off-gateway.py`.

**How it showed.** A gateway lost only its link to the loader. `load --until serving` exited with 0, and all 337 of that gateway's
new requests in the next 30 s got the old weights.

**Cause.** Only gateways in contact were asked.

**Fix.** For each older ring, `serving` needs every enrolled gateway's word, or its head's word that it has closed, or its silence.
If the loader hears neither the gateway nor any host of the ring, the result has a note that names both.

Closing the old head at once would be quicker, but would turn a lost link to the loader into an outage at that gateway.

**Tests.** `test_serving_waits_while_a_silent_gateway_can_start_conversations_on_the_old_ring` and the one after it.

**Cost.** With a silent gateway that has not been forgotten, `serving` comes only once the old rings are idle, or after 270 s.
