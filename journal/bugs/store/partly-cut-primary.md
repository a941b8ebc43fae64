# A primary whose port was cut off, while etcd heard it, was never replaced

Found by an independent tester, a model: part `operator`, script `partly-cut-primary-is-never-replaced.py`.

**Cause.** Patroni keeps its lock for as long as it reaches etcd.

**Fix.** `replicated/cut_off.py` asks Patroni for a failover after six looks in which both replicas run but neither streams, or in
which the loaders' database is visited on a replica and not on the primary. Both must have streamed since they started, so
that an old disk is not chosen.

**Rejected.** Having loaders ask for it. Their certificate would then have to open Patroni.

**Test.** `test_a_primary_that_its_replicas_cannot_reach_hands_over`. Only the script covers a cut from the loaders.

**Cost.** The primary's member opens a connection every 2 s.
