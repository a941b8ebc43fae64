# A rollback that failed on its second ring could not be repeated

Found by an independent tester, a model: `rollouts`, `half-failed-rollback-cannot-be-repeated.py`.

**How it showed.** The repeat was refused with "was a rollback, and was unloaded", which was false, and the ring
stayed out.

**Cause.** The earlier fix to the choice of weights took any stopped rollback for an unloaded one.

**Fix.** A failed rollback keeps its target, unless it was unloaded.

**Tests.** `test_a_rollback_that_failed_on_its_second_ring_can_be_repeated` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
