# Requests that a gateway had held got rejected weights

Found by an independent tester, a model: `core`, `held-requests-get-rejected-weights.py`.

**How it showed.** A gateway was cut off through a rollback. When its links came back, the rejected generation
answered 10 of 10 requests that had waited there, though every host knew.

**Cause.** A head let in any request that was marked as resumed. Gateways also use that mark for requests that
they have held.

**Fix.** A head lets a request onto rejected weights only if it has tokens already.

**Tests.** `test_a_head_takes_no_new_request_from_a_gateway_that_missed_the_rollback`.

**Cost and misses.** Such a gateway may refuse the request for load until the loader has told it.
