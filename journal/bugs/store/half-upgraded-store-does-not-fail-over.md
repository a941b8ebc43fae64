# The store did not fail over while a member ran 0.9.0

Found by an independent tester, a model: part `fixes-store`, scripts `store-upgraded-in-place-never-fails-over.py` and
`half-upgraded-store-does-not-fail-over.py`.

**Cause.** [The fix of the last second](stale-replica-is-promoted.md) wanted a place from each member, which 0.9.0 never reports.

**Fix.** For such a member the heir must reach the place that the primary noted, as in 0.9.0. So that fix is in force only once
the members have restarted, which is now a step of the upgrade.

**Test.** The cases "0.9.0" of `test_a_report_vouches_only_for_the_server_that_it_is_of`. Only the scripts run the old program.
