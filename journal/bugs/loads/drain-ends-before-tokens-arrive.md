# A short cut of a gateway during a drain ended its streams

An independent tester, a model, found it (`core`: `cut-off-gateway-loses-stream-in-drain.py`). After a cut of 10 s, a stream
ended at about 132 of 200 tokens with `generation_retired`.

The head had finished the answer into its socket, and the loader took an empty head for a gateway that had its tokens. Now a
ring is kept while a gateway that fell silent with requests may still wait for it, which is `stall_s`.

`test_a_drain_waits_for_a_gateway_that_fell_silent_in_mid_answer` shows it.

The cost: a reload takes up to `stall_s` (60 s) after a busy gateway is paused, cut off or loses power, unless it is
forgotten. The loader does not wait while no other ring serves, as in a swap of the only ring, since every client would
wait too. It goes by the gateway's last status, which may be a second old. A loader that starts has none, so for its first
`stall_s` it waits for every known gateway that has not reported (`test_a_drain_waits_for_such_a_gateway_under_the_next_loader_too`).
