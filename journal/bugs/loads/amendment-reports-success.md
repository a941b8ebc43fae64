# `load --amend` succeeded for a ring that could not start

Found by an independent tester, a model: `loader`, `amend-reports-success-for-a-ring-that-cannot-start.py`.

**How it showed.** It exited 0 as soon as another load was saved.

**Cause.** The generation's completion from before the amendment was taken for this one's.

**Fix.** A completion counts only if it has the rings that the load has now.

**Tests.** `test_an_amendment_whose_ring_has_not_started_does_not_succeed_beside_another_load` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.
