# After a restore, `rollback` loaded weights that had been rejected

An independent tester, a model, found it (`loader`: `rollback-after-restore-loads-skipped-weights.py`). A `rollback 1` that was to
skip generation 2 failed, an earlier backup was restored, and a plain `rollback` loaded 2.

Only saving a rollback marked the loads that it skips. The gateways gave the failed one back with the history, and now that marks
them too. `test_a_failed_rollback_that_a_restore_has_lost_still_rejects_what_it_was_to_skip` shows it. The cost was not measured.
