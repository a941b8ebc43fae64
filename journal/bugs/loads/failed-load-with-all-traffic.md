# A failed load that had all traffic was passed over

Found by an independent tester, a model: `rollouts`, `failed-load-with-all-traffic-is-skipped.py`.

**How it showed.** B replaced A's only ring, failed on an added one, and answered everything. A later
restoration or `rollback` loaded A.

**Cause.** A load took over only once all its planned rings served, and never after it was stopped.

**Fix.** A stopped load has taken over once only its rings answer and no later load is under way. It is restored
on the rings that had served. A rollback from it still uses the rings that it stopped and did not replace.

**Tests.** The two `test_a_failed_load_that_had_all_traffic_...` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
