# The transport gave up without trying a healthy gateway

Found by an independent tester, a model: `clients`, `no-second-failover.py`.

**How it showed.** A request's first gateway was down, its second died 33 s later, and the third was never asked.

**Cause.** The 30 s ran from the first failure, and only an event renewed them.

**Fix.** A break after a gateway has held the request for over 20 s is a new fault. Each gateway may have one, so that
the tries end.

**Tests.** `test_a_gateway_that_breaks_a_long_request_is_left_whatever_failed_before` in `tests/client/test_leaving.py`,
on a fake clock. The script passes on real processes.

**Cost.** A request that every gateway breaks late is tried once more on each.
