# With the replica down, loaders used up PostgreSQL's connections

Found by an independent tester, a model: part `operator`, script `lost-replica-uses-up-connections.py`.

**How it showed.** Two loaders added two sessions every 18 s, and `status` said that a loader waited for its own
earlier lead.

**Cause.** Each claim waited for the lock of a commit that waited for the replica, and was left to its thread. Each
new try then replaced the store's error by the wait for the lead.

**Fix.** A wait for a lock ends after 3 s and names the replica, a call that is given up has its socket shut, and a
loader remembers through errors how long the lead has stood still.

**Test.** `test_a_claim_behind_a_commit_that_waits_for_the_replica_says_so_and_leaves` in
`tests/loader/test_weak_stores.py`.

The one commit that waits keeps its session until the replica is back.

**Cost.** Not measured.
