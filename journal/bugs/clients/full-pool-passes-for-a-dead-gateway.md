# With `max_connections`, the transport took healthy gateways for dead

Found by an independent tester, a model: `clients`, `full-pool-passes-for-a-dead-gateway.py`.

**How it showed.** Eight long calls shared four connections, and 6 or 7 failed with "does not answer".

**Cause.** The probe of `/live` waited in the same pool as the requests.

**Fix.** Probes have their own pool, with the caller's other options. Node's `fetch` has no such limit by default.

**Test.** `test_a_full_pool_of_connections_is_no_silence_of_the_gateway`, against scripted gateways.

**Cost.** Up to two connections to each gateway beyond the caller's limit.
