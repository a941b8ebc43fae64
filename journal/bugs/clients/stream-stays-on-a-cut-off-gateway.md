# Streams died on a gateway that had lost the cluster, beside a sound one

Found by an independent tester, a model: `stream-dies-on-a-gateway-that-lost-the-cluster.py`.

**How it showed.** One of two gateways was cut off from the loader and the host, but not from clients. Its streams stood still for 60 s, and raised `stalled`.

**Cause.** It answered `/live` and sent keep-alives, which were the only signs that the transports read.

**Fix.** While a request gets nothing else, both transports also ask its gateway's `/health`. If that has failed for some seconds while another's was good, a stream
resumes elsewhere, and a request with no status line is sent there too. A gateway that fell silent by itself was the other choice. But it cannot know whether another
fares better, and in a ring's failure all streams would go from gateway to gateway.

**Tests.** The cases `cut off` in `tests/client/test_transport.py`, and `test_a_gateway_is_not_left_while_no_other_has_a_ring_either`. The script passes.

**Cost.** One more probe in 2 s for each gateway at which requests wait. `/health` is good while any model can answer, so a gateway that has lost only one model's heads is not left.
