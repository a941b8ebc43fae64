# A stopping gateway gave up on a request in under a second

Independent testers, which are models, found it (`clients`: `stopping-gateway-gives-up-early.py`), with a long
prompt and a short pause of its host.

**Cause.** The 5 s were counted from the last token, or the arrival.

**Fix.** They are counted from when the stopping gateway first sees the request with no ring. Tokenizing does
not count.

**Test.** `test_a_stopping_gateway_counts_the_wait_for_a_ring_from_its_loss`.

**Cost.** Not measured.
