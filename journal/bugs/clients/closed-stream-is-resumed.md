# A stream that its caller closed was resumed and billed to its end

Found by an independent tester, a model: `clients`, `closed-stream-is-resumed-and-billed.py`.

**How it showed.** A stream was closed from another thread after 20 tokens, and 500 were billed.

**Cause.** The transport took its own hang-up for a broken gateway.

**Fix.** An exchange notes that it is closed, and sends nothing after that. Closing the transport closes every exchange.

**Tests.** `test_a_stream_that_another_task_closes_is_not_resumed` in `tests/client/test_leaving.py`, and
`test_a_stream_that_its_caller_closes_is_billed_as_cancelled` in `tests/faults/test_transport_on_gateways.py`.

**Cost.** One short task for each response that is closed. Not measured.
