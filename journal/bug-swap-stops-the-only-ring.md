# A swap stopped the only ring that answered, and its failure was not undone

**Found by** an independent tester, a model (`loader`: `swap-stops-the-only-ring-and-is-not-undone.py`). It was a regression of the fix that added `served_last`.

**How it showed.** An amendment replaced east by west and east2. West served beside east, and was then drained or lost. The swap stopped east, east2 failed, and nothing answered from then on.

**Cause.** East left `served_last` when west began to serve, though it served on.

**Fix, in part.** A ring whose stop leaves its load with no ring in use has served last.

**Open.** A lost west still counts as in use, since the journal does not say that a ring is silent. Keeping every removed ring that served beside a new one would cover that,
but would let a pause undo a healthy generation, so it was not tried.

**Test.** `test_a_swap_that_stops_the_only_ring_that_answers_is_undone` in `tests/loader/test_ways_back.py`. The drained case failed without the fix. The lost case is expected to fail.

**Cost.** Not measured. By the code, if west is undrained before the undoing, 30 s of its silence still brings east back, as beside a kept ring.
