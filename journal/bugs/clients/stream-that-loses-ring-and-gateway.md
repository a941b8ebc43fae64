# A stream that loses its ring and its gateway is silent for minutes (open)

Open: no fix has been built, and one is possible. **Found by** earlier fault runs, which saw a silence of 169 s.

**Cause.** Only the head and the gateway had the tokens, so the answer is decoded again from its start. It is right, and billed once.

| Design | What it needs |
|---|---|
| Each id holds all tokens so far | A stream's size grows with the square of its length, and the header outgrows proxies' limits |
| Each id holds its own tokens, and the transports return them all | A client could forge them, and get another answer under the same id and bill. Gateways share no secret to sign them with, so the ring would have to check each while it reads them. A plain `Last-Event-ID` gains nothing |
| A third node keeps each transcript | A new message for every token, and a way to find that node. It serves every client, so try it first |

**Test.** `test_a_stream_that_lost_its_ring_with_its_gateway_is_not_decoded_from_its_start` is expected to fail.
