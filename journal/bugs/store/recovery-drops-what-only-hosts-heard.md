# `recover` could not keep a load that only hosts had heard

Found by a reviewer of changed tests, a model.

**How it showed.** With the store and the gateways' memories lost, `recover` refused until the operator unloaded what served.

**Cause.** Only a gateway's assignment has the intents and whole plans.

**Fix.** `loader/host_loads.py` joins the rings in hosts' signed assignments, for each load that is later than all that the journal
and the gateways know. It still refuses if no host of some ring is in contact, or if no gateway is known, since later loads
and keys must wait for those. The offer's version has a checksum of these loads, so the operator confirms only what was shown.

**Rejected.** Sending the intents to every host. Each step of a rollout would go to all of them, with every plan's URL.

**Tests.** `test_a_load_that_only_hosts_have_heard_survives_a_recovery`, `test_a_recovery_pieces_a_load_together_from_its_hosts`, and on real
processes `test_a_load_is_recovered_from_its_hosts_when_the_gateway_is_lost_with_the_store`.

**What is left.** The plan is kept as it was placed, and not as it was written. A drain is still the operator's to repeat if no
gateway heard it. Shares and amendments have [their own entry](recover-undoes-an-amendment-or-a-share.md).
