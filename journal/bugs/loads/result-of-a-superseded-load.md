# `wait` skipped its checks for a load that another had followed

Found by an independent tester, a model: `superseded-load-hides-a-missing-copy.py`,
`superseded-wait-returns-before-gateways-switch.py` and `wait-praises-weights-that-were-rolled-back.py`.

**How it showed.** With a `--next` load behind it, a load's result had no note of a host without a copy, so the trainer deleted
the only one. It also came before the gateways had switched. A load that had once been complete gave plain success even after a rollback.

**Cause.** A result was built in three places, and only one of them checked anything. A queued load starts in the review in
which its predecessor settles, so that one was never used.

**Fix.** `rollout/results.py` builds every result. A load that is no longer wanted is superseded if it served, and no rollback
since has gone to weights before its own. That counts the loader's own way back from a failure. Otherwise it has failed.

**Tests.** `tests/loader/test_results.py`.

**Cost.** `wait` for an old, complete generation now gives `superseded_by`, or an error, where it gave plain success.
