# etcd's quota had no way out, and a long tail was slow or impossible to read

Models gave these three leads, as testers of 0.14.0.

**How it showed.** With a small quota and no standby, the outage outlasted the standbys' return and the members' restart. etcd 3.4.16 gives no answer of over 4 MiB. A takeover after 52,000
commits with no standby took 55 s.

**Cause.** The alarm was cleared only after a large defragmentation, and even the commit that trims the tail needs room. The tail's bound left out etcd's cost for each key.
Each read asked for 32 parts of up to 1 MiB, in a range that ran to the tail's end, and etcd walks a whole range whatever the limit.

**Fix.** The bound counts 256 bytes more for each record. A member with an alarm compacts, defragments and clears every member's, and a restart raises its quota above its file's size.
A first version cleared only its own, which failed: a member cannot start warm under an alarm, so its own alarm kept it stopped.
A read names 2,048 records at most. It begins with three keys, and goes back to three if an answer is refused.

**Tests.** `test_a_store_at_its_quota_commits_again_after_a_restart`, `test_the_whole_tail_comes_in_small_answers_and_short_ranges`. The limit of 4 MiB is imitated there, and 3.4.16 itself was not run.
