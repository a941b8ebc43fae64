# A rollback did not use the rings that run

Found by an independent tester, a model: `loader`, `rollback-of-stuck-rollout-cannot-succeed.py`,
`rollback-uses-stale-rings.py`, `rollback-old-hosts-ignored.py`.

**How it showed.** It waited for the misspelt host of the load that it was to undo, brought back a ring that
an amendment had removed, or ignored `--old-hosts` after an earlier rollback.

**Cause.** The command took one load's last complete plan for today's rings. The loader joined two rollbacks
by their target alone.

**Fix.** The loader now answers with the rings that are in service, of whichever generations. `--keep-hosts`
uses the same answer. A rollback joins another only on the same hosts.

**Tests.** The tests of stuck rollouts, amendments and joins in `tests/loader/test_succession.py`.

**Cost and misses.** `rollback` and `--keep-hosts` need a loader of this release.
