# A replica whose files went back under its running member was promoted

Found by an independent tester, a model: part `fixes-store`, script `replica-s-disk-goes-back-under-its-member.py`. A confirmed load was lost.

**Cause.** [The fix of the last second](stale-replica-is-promoted.md) asked the primary for its place once for each member's process.
But Patroni starts a crashed server again under that process.

**Fix.** A report names the start of PostgreSQL that it is of, and each start asks again. The heir compares that name with the
server that answers it, since a report outlives its server by seconds.

**Tests.** `test_a_server_that_restarts_on_old_files_under_its_member_is_not_promoted` on real servers, and
`test_a_report_vouches_only_for_the_server_that_it_is_of`.

**Cost.** If a replica's server restarts after the primary is lost and before the promotion, the store waits for that primary or an empty replacement.
