# A store that was stopped in good order needed its last primary

Found by an independent tester, a model: part `store`, script `stopped-store-needs-its-last-primary.py`.

**How it showed.** The machine that stopped last came back empty, and nobody led.

**Cause.** Patroni strikes each replica from its voters as it leaves, and promotes only a voter.

**Fix.** Every confirmed commit is on two servers, so the more advanced of any two has them all. After ten looks with no leader and
no change in the logs, that one asks Patroni for a failover to itself.

**Test.** `test_a_store_that_was_stopped_comes_back_without_its_last_primary`. In the script, `unload` worked after 32 s.

**Cost.** If the last primary is only late, and one of the others has an old disk, commits can be lost where the store used to
wait. Any failover has that risk with two faults, and the nodes' marks then halt the loader.
