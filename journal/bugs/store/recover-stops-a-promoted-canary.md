# `recover` stopped a canary that had been promoted since the backup

Found by an independent tester, a model: part `fixes-store`, script `recover-stops-a-promoted-canary.py`. Requests got 503.

**Cause.** `recover` had begun to take later loads from hosts, but not their news of the journal's own loads. So the next canary
took the only pointer to the generation that served. A load that was under way in the backup was displaced in the same way.

**Fix.** `host_loads.catch_up` first takes promotions and serving rings from the hosts' signed assignments. The offer shows the promotion.

**Tests.** `test_a_load_that_has_taken_over_since_the_backup_serves_on`, and
`test_a_canary_that_was_promoted_since_the_copy_is_recovered_as_promoted` on real processes.
