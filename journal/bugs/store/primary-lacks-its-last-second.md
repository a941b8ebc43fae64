# The last primary led on a disk that lacked confirmed commits

Narrowed. A reviewer, a model, found the first case by reading, and `audit/primary-lacks-its-last-second.py` shows it. An independent tester, a model,
found the second: part `last-operator`, `primary-s-disk-goes-back-under-its-member.py`.

**How it showed.** After a blackout, the primary started before its replicas, on a disk that lacked only what it had yet to note in etcd. The store then took no
commit, for 10 minutes in the test, and no loader led in the script. So marks halted nothing, and nothing was served from it. In the second case, its files
went back under its running member. Both replicas deleted their data and copied it, a load was lost, and the loader halted.

**Cause.** `old_primary.py` knows only a note that is up to a second old, and runs once for the member's process. `may_promote` passed the last primary unchecked.

**Fix.** A primary that crashed compares its log with its replicas' before its server starts (`replicated/last_second.py`). If it is behind, it stays off, and tells
the heir not to wait for it. And `may_promote` has the last primary wait until it sees a replica, and give way if one is ahead.

**Rejected, by reading.** Only comparing the running servers: recovery lengthens the primary's log.
Comparing with the note in `may_promote`: Patroni rewrites the note while it holds the lock.

**Wrong guess.** That starting all three at once would show it. The primary then hands over to a replica.

**Tests.** `test_after_a_blackout_a_primary_that_lacks_only_its_last_commit_does_not_lead` and
`test_a_primary_that_restarts_on_old_files_under_its_member_does_not_lead`, on real servers.

**Cost.** If a replica stays away after a blackout, the store returns 30 s later.

**What is left.** The only replica with the commit may be over 30 s late, or late at all if the primary's member ran on or Patroni did not list that replica.
To the other two, that looks like a sound primary whose second replica is destroyed. There the store must come back, as
`test_a_primary_and_one_replica_come_back_without_the_other` demands. So `test_a_primary_that_lacks_its_last_commit_waits_for_a_replica_that_is_very_late`
is expected to fail. Under a running member, recovery moves on to the log's next file, so a primary that lacks less than a file looks ahead, and leads.
The replicas then cannot follow. That is the script's `--young-copy`, and a case of the second test that is expected to fail.
**Left to try:** have a replica stream to the primary's end before it leads, or restart the whole member after its server's crash.
