# A primary with no replica confirmed loads and keys

Found by an independent tester, a model: part `store`, script `restarted-primary-confirms-alone.py`. A role without
`pg_read_all_stats` had the same hole, which a review of the tests had noted.

**How it showed.** After an orderly stop, the last primary was started alone. It saved a load and bound keys, and `status`
only warned. Its machine was then lost, and so was the load.

**Cause.** Patroni promotes a server whose voters have all left with an empty `synchronous_standby_names`. The loader judged
safety from settings, and only for loads and keys, and only while a replica was connected.

**Fix.** `Database.transaction` has one rule for every write, so it covers unloads, moves, keys and final periods. Where the
URL names several servers or a replica is connected, it returns only once `pg_stat_replication` shows a physical replica
that has flushed the commit. With no replica, or a role that cannot see, it rolls back.

**Rejected.** Adding the empty setting to the list of refusals, as the tester suggested. A setting can change between the check
and the commit, and to refuse every write for it would stop `unload` beside an asynchronous replica, which now only waits.

**Tests.** `tests/loader/test_two_copies.py`.

**Cost.** A write on PostgreSQL takes two more round trips, or at least four with replicas, and a read one. This was not timed.
A store of two servers takes no write after a failover until the survivor has a replica, or the URL names it alone.
