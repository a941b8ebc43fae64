# A base backup confirmed commits in a quorum

An independent tester, a model, found it (`loader`: `base-backup-confirms-commits.py`). With `ANY 1 (*)`, a plain role and the
replica cut off, a load and a key were confirmed by a running `pg_basebackup` alone.

The loader left a backup out of the count beside a replica, because it queues behind that. A quorum has no queue, so there it
counts now. `test_commits_are_unsafe_if_archivers_alone_may_confirm_them` shows it.

The cost: with `ANY` and `*`, loads and keyed requests are refused while a backup runs. Naming the replica avoids that.
