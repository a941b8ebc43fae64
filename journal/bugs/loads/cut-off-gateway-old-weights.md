# A gateway that is cut off together with a ring goes on using weights that were rolled back or unloaded

A known limit, reproduced by an independent tester, a model: part `record`, script
`k14-cut-off-gateway-old-weights.py`. **It is still open.**

**How it showed.** One partition took a gateway and the ring's only host from the loader. After a rollback served, and
after `unload` had returned, that gateway's new requests still got the old weights.

**Cause.** Neither node can hear of the change.

**Why no fix was made.** Those two nodes see exactly what they would see if the loader and the other nodes were down,
and then they must go on serving. `unload` must succeed with any hosts away. So no rule can both stop them here and keep
those two promises. `unload` names the host as unconfirmed, and a `rollback` that is waited for does not succeed until
the ring is silenced.

Two designs would narrow it, and were not built. A rollback could wait to serve until the rejected ring is silenced,
which keeps the promise's letter by giving *every* client the rejected weights for as long as the partition lasts. A
gateway with no loader could stop unless it reaches most of the nodes, which needs links that do not exist, and stops
a half-dead cluster that can serve today.

**Test.** `test_an_unloaded_generation_takes_no_request_behind_a_partition`, expected to fail.

**Cost.** Not measured.
