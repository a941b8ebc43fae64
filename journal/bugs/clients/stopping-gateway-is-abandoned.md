# The transports hung up on a gateway that was stopping in good order

Found by an independent tester, a model: `clients`, `transport-abandons-stopping-gateway.py`.

**How it showed.** After SIGTERM, the stock client got its answer and the shipped transport an error.

**Cause.** A stopping gateway closes its port, and the probe of `/live` took a refusal for silence.

**Fix.** A refused connection is a sign of life, in both transports, the Node example and the benchmark's client. A dead
process resets the request's own connection.

**Tests.** `test_a_gateway_that_stops_in_good_order_is_waited_for` in `tests/faults/test_transport_on_gateways.py`.

**Cost.** If a gateway is paused after it has closed its port, an unstreamed request waits for the caller's own timeout.

**Still open.** A tester of the fix, also a model, showed that cost (`stopping-gateway-that-hangs-is-never-left.py`). The fix
stays, since the old bug took only an orderly stop. Mending both needs a sign of life from a gateway whose port is closed.
`test_a_gateway_that_hangs_while_it_stops_is_left` is expected to fail.
