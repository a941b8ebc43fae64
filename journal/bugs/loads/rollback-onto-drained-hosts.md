# A rollback onto drained hosts stopped all service

Found by an independent tester, a model: `loader`, `rollback-onto-drained-hosts-stops-service.py`.

**How it showed.** `rollback --old-hosts` exited 1, yet every client got 503.

**Cause.** A rollback counted as serving on a ring that was drained for maintenance, which closed the old
generation.

**Fix.** It counts only on a ring that is not drained, and the loader alone decides that.

**Tests.** `test_a_rollback_onto_drained_hosts_rejects_nothing_until_they_are_undrained` in
`tests/loader/test_succession.py`.

**Cost.** Not measured.
