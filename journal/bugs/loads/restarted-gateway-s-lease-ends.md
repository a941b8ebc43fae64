# A gateway that restarts with no loader refuses all after 60 s

> Ended in 0.11.0 by [the gateway's lease](../../decisions/the-gateway-s-lease.md), which gives up endless serving with no loader.

Impossible to fix without giving up a stronger promise. **Found by** earlier reviews, by models. It was listed as a limit.

**Cause.** Take two runs. In both, a gateway and a ring lose the loader, and the gateway is killed and started again. In the first the
loader is down. In the second it is only cut off. While the gateway is off, the operator rightly runs `forget gateway`, and loads
new weights elsewhere. The gateway and the ring hear the same in both runs, so they do the same. If they serve on, old weights answer
in the second run after the load has completed.

**Fix.** None, while a load completes 66 s after `forget` and no older generation answers after it. A head cannot renew the lease,
since it knows no more than the gateway. Nor can other nodes, which may be down in the first run. A longer lease holds up each
load after a `forget` for as long. Unlike with [a gateway that is forgotten while it runs](forgotten-gateway-that-still-runs.md),
the operator has made no mistake here, so the refusal wins.

**Test.** `test_a_gateway_that_restarts_with_no_loader_still_serves_after_a_minute` is expected to fail.
