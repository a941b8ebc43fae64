# A resend gets 410 early in a drain

Found by an independent tester, a model: part `t-record`, script `early-410-in-a-drain.py`. It is open.

**How it shows.** A second into a reload's drain, a gateway with no stream on the old generation refuses a resend that another gateway answers.

**Cause.** A gateway tells the loader that it is done with a ring once it has no session there, unless the ring is busy. It cannot take that back.

**Weighed, and not built.** It could stay for as long as the ring has anybody's session. But every idle gateway that died or was cut off in a
drain would then hold up the load. And after a gateway's death, which is the usual cause of a resend, the ring is often empty anyway.

**Test.** `test_a_gateway_with_no_stream_on_a_draining_ring_takes_its_resends` is expected to fail.

**Cost.** None, as nothing changed.
