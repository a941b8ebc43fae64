# A paused gateway gave new requests to rejected weights

Found by an independent tester, a model: `record`, `paused-gateway-misses-rollback.py`.

**How it showed.** A gateway slept through a rollback, whose ring a swap then retired. It sent 10 of 10 new
requests to the rejected generation, which still drained.

**Cause.** Gateways and heads knew of a rejection only while the rollback was live.

**Fix.** The newest rollback that has served is a number in the state that only rises. Every assignment has
it, and a lost journal gets it back from any node. Older rings drain from then on.

**Tests.** `test_every_node_is_told_of_a_rollback_after_it_has_gone_and_through_a_lost_journal` in
`tests/loader/test_succession.py`, and `tests/gateway/test_rollouts.py`.

**Cost and misses.** Unloading a rollback that had begun to serve no longer brings back the old rings that it
had not reached.
