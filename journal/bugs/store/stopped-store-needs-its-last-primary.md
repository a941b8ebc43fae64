# A store that was stopped in good order needed its last primary

Found by an independent tester, a model: part `store`, script `stopped-store-needs-its-last-primary.py`.

**How it showed.** The machine that stopped last came back empty, and nobody led.

**Cause.** Patroni strikes each replica from its voters as it leaves, and promotes only a voter.

**Fix.** Every confirmed commit is on two servers, so the more advanced of any two has them all. After ten looks with no leader and
no change in the logs, that one asks Patroni for a failover to itself, but only if each member shows its log or says that it has none.

**Test.** `test_a_store_that_was_stopped_comes_back_without_its_last_primary`. In the script, `unload` worked after 32 s.

**What failed.** The first fix also took over from a silent member. If the last primary was only late, and another member had an old
disk, that could lose confirmed commits where the store used to wait. Its test is
`test_a_last_primary_is_awaited_unless_it_says_that_it_is_empty`.

**Cost.** The store waits until the last primary, or an empty replacement, has started.
