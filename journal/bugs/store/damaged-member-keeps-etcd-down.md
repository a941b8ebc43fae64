# After a blackout, one damaged member kept etcd down for good

Found by an independent tester, a model: `operator2`, find 5, `damaged-member-keeps-etcd-down.py`.

**How it showed.** The member that went down last had one more entry, and a damaged database. The two sound ones never started, and `store start --without` refused, since that member answered.

**Cause.** A cold start must begin with the latest log, and tried that member for ever.

**Fix.** Each member counts the cold starts in a row in which its etcd ended by itself. After three, it is taken for an empty disk, if the other two have data and have not failed.
Its term still counts. It then joins them anew. The script's store is back in 5 s.

**Why that is safe.** An empty disk is already passed over in this way. A commit is lost only if a second member is on an old disk, which is two faults at once.
The first need not be a bad disk: anything that ends only that member's etcd three times counts, such as a taken port or a lack of memory.
A cause that stops every member, such as a bad certificate, gives all of them failures, and so passes none over.

**Tests.** `test_after_a_blackout_two_sound_members_start_without_a_later_one_that_cannot_run` and `test_the_latest_log_is_passed_over_only_if_its_etcd_alone_keeps_failing`.

**What a second tester found,** also a model (`fix-store`). The count outlived a start that served, so three crashes at any distance condemned a sound disk, and one old disk then lost commits
(`sound-member-is-taken-for-a-lost-disk.py`). It now ends once that etcd answers a read. A read-only folder was never counted (`read-only-member-keeps-etcd-down.py`), and now is.
The tests are in `tests/log/etcd/test_member.py`.

**Cost.** One optional field between members, `Stopped.failures`.
