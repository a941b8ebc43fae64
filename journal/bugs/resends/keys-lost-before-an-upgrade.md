# Keys that were lost before an upgrade's first start went unnoticed

Found by an independent tester, a model, in the part `operator`, by reading.

**How it showed.** An old key got a second answer.

**Cause.** No mark had counted those keys.

**Fix.** If a cluster has had a load and has no store of keys, the loader reads the nodes' logs as after a recovery.

**Tests.** `test_keys_that_are_lost_before_any_mark_has_counted_them_come_back`.

**Left.** An older copy of the keys alone, from a release with no marks, still passes for the newest.

**Cost.** None in normal running.
