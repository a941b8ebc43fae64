# A hung asynchronous replica stopped the loader, and `unload`

Found by an independent tester, a model: part `fixes-replicas`, script `hung-async-replica-stops-unload.py`.

**Cause.** Every write waited for a connected replica, though a lone server commits without one that is away.

**Fix.** Beside a lone server with no synchronous replica, the journal waits 1 s, and then not at all until the replica has caught up.
Loads are refused there anyway. Keys and the ledger still wait, as does every commit if the URL names several servers.

**Test.** `test_a_loader_can_lead_beside_an_asynchronous_replica_that_hangs`.

**Cost.** Promoting that replica can lose an unload or a move, as it can if the replica was away. The nodes' marks then halt the loader.
