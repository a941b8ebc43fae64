# A dump that was restored under a running leader went unnoticed

A lead of an independent tester, a model (`operator`). In a test that put the tables back between two commits, the leader went on,
so its next entry would have followed a hole.

A dump of the same term passes the term check. A commit now also demands the beat that this leader has reached. If it is lower, the
loader stands again, and its claim knows the dump for old.

`test_a_dump_that_is_restored_under_a_leader_ends_its_term` shows it. It was not run with `pg_restore` itself.

The cost of the fix was not measured.
