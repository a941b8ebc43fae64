# A request that had its early 200 was not tried again

Found by independent testers, both models: `node-example-loses-a-waiting-flex-request.py` and `waiting-stream-is-lost-in-a-rolling-restart.py`.

**Invariant.** Once the caller can no longer retry a request, the transport does.

| How it showed | Cause | Fix |
|---|---|---|
| With `resuming.mjs`, an unstreamed flex request failed if its gateway died after 40 s | The example returned at the status line | It reads such a body within the try |
| A flex stream with no token got an error 6 s into a rolling restart | With no event id, Python tried each gateway once | It goes round once the caller has its 200. A `gateway_stopping` after a long wait counts as a new fault |

An unstreamed flex response also lacked `X-Accel-Buffering: no`, so nginx held back its newlines, and the error of a body that failed late.

**Tests.** The case `after a body's early 200`, and `test_a_stream_that_has_only_its_200_goes_round_the_gateways`. Both scripts pass. **Cost.** None.
