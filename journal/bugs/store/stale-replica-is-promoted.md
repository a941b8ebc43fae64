# A replica that lacked confirmed commits was promoted

Independent testers, which are models, gave the lead (part `fixes-replicas`) and two scripts (part `operator`):
`stopped-member-seconds-a-stale-replica.py` and `replaying-replica-seconds-a-stale-one.py`. The case of the old disk was found in fixing those.

**How it showed.** A commit that two servers had confirmed was gone after a promotion, and `pg_rewind` erased it from their disks too.

**Cause.** Four kinds of member passed for one with nothing more: one whose server was stopped, one on an old disk, one that was still
replaying its log, and one whose folder was unreadable, which Patroni calls `uninitialized`.

**Fix.** In `replicated/promotion.py`:

- A server shows no log until it has replayed its own.
- A second server counts if both have caught up since they started, or the heir's log reaches the place that the last primary noted in etcd.
- A fresh copy of the heir itself is no second. Nor is it trusted for having the last primary's name, which the first fix missed.
- An etcd that has lost its keys does not waive the second.
- Otherwise it waits until every member has shown its log, or has itself reported an empty folder (`replicated/disk.py`).

**Tests.** `test_a_server_that_cannot_start_may_have_the_only_other_copy` and
`test_a_replica_on_an_old_disk_does_not_outvote_a_primary_that_is_late` each lost a commit on the old code. Also `tests/loader/test_leaderless_store.py`.

**Rejected.** Always to require the noted place. A primary that is cut off from its replicas notes log that they never get.

**Wrong guesses.** That Patroni's only voter has every commit, and so needs no second. A tester showed it leaving the stale one.
The first tests took Patroni's `/primary` for a promotion. It answers 200 for whoever has the lock.

**What failed.** Asking every heir for its own log hung a first start that was interrupted, since the role for that did not exist yet.

**Cost.** If the primary stays away and a restarted replica falls short of its note, the store waits for it, or for an empty replacement.
Each member makes two writes to etcd a second.

**What is left.** The note is up to a second old. So a commit of the last second can still be lost if its primary is away, the replica
that had it returns on an old disk, and the third has all before it. A mount point with nothing mounted is an empty folder.
