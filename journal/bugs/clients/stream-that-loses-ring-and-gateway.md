# A stream that loses its ring and its gateway is silent for minutes

**Found by** earlier fault runs, which saw a silence of 169 s.

**Cause.** Only the head and the gateway had the tokens, so the answer was decoded again from its start. It was right, and billed once.

**Fix.** [The client keeps a copy](../../decisions/a-copy-at-the-client.md).

**Test.** `test_a_stream_that_lost_its_ring_with_its_gateway_is_not_decoded_from_its_start`. Its client used to send only an event's id, which no
design but ids of unbounded length could serve. It now sends its copy too, and the test also bounds how many tokens are decoded again.
