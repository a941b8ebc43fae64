# The transports hung up on a gateway that was stopping in good order

Found by an independent tester, a model: `clients`, `transport-abandons-stopping-gateway.py`.

**How it showed.** After SIGTERM, the stock client got its answer and the shipped transport an error.

**Cause.** A stopping gateway closes its port, and the probe of `/live` took a refusal for silence.

**Fix.** A refused connection is a sign of life, in both transports, the Node example and the benchmark's client. A dead
process resets the request's own connection.

**Tests.** `test_a_gateway_that_stops_in_good_order_is_waited_for` in `tests/faults/test_transport_on_gateways.py`.

**A bug that this caused.** A tester of the fix, also a model, paused a gateway after it had closed its port
(`stopping-gateway-that-hangs-is-never-left.py`). An unstreamed request then waited for the caller's own timeout.

**Its fix.** About 20 s after the port is seen closed, the request moves, as soon as another gateway's `/health` is good. With
none it waits on, since leaving could only lose the answer. Keeping `/live` reachable would be exact, but the promise is that the
port closes, and a successor needs it. The tests are `test_a_gateway_that_hangs_while_it_stops_is_left`, on real processes, and
`test_a_gateway_that_hangs_while_it_stops_is_left_for_a_healthy_one`.

**Cost.** An unstreamed answer that outlasts a sound gateway's SIGTERM by 20 s is computed again on another.

**A bug that this caused in turn.** The other gateway refused a pinned request that the first would have finished (a model's
`transport-leaves-a-finishing-answer.py`). The Python transports now keep the first connection, and take the first success:
`test_a_stopping_gateway_is_kept_until_another_has_answered`. The Node example at first only kept a pinned request where it was,
so another gateway's 429 lost the answer. After a lead of the part `clients` it does the same:
`test_node_keeps_a_stopping_gateway_until_another_has_answered`.
