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

**The last second.** The note is up to a second old. So a commit could still be lost if its primary was away, the replica that had it
returned on an old disk, and the third had all before it. The note no longer counts, nor does catching up, which compared two clocks.
Each member asks the primary once, after its own start, where the log ends. It counts only for an heir that reaches that place.
The tests are `test_an_old_disk_does_not_hide_a_commit_that_the_primary_had_yet_to_note`, the one after it, and a second case of the one
on real servers. The cost is a wait: if the primary is gone and another member restarts before the promotion, as in a blackout,
the store needs that primary or an empty replacement. A sound disk that lagged cannot be told from an old one there.

**What is left.** A mount point with nothing mounted is an empty folder.
