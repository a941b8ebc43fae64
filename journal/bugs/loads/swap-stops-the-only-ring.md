# A swap stopped the only ring that answered, and its failure was not undone

**Found by** an independent tester, a model (`loader`: `swap-stops-the-only-ring-and-is-not-undone.py`). It was a regression of the fix that added `served_last`.

**How it showed.** An amendment replaced east by west and east2. West served beside east, and was then drained or lost. The swap stopped east, east2 failed, and nothing answered from then on.

**Cause.** East left `served_last` when west began to serve, though it served on.

**Fix, in part.** A ring whose stop leaves its load with no ring in use has served last.

**Later.** A lost west still counted as in use, since the journal does not say that a ring is silent. Now the swap does not stop a ring that answers
if that leaves only broken rings and no way back. It waits, and the command fails at its deadline and names west. If `dead_rings` excuses west, the
loader revises the load instead, which notes east as a way back, and goes on. The rule for `served_last` is unchanged.

600 seeded runs of amendments and faults on the loader's core were compared before and after: 586 ended alike, and in 14 a ring answered where none had.
None was undone by a pause that had not been before.

**Open.** If west is lost after east was stopped, or so shortly before that the loader has not noticed, nothing is undone. Keeping every removed ring that
served beside a new one would cover that, but would let a pause undo a healthy generation, so it was not tried.

**Tests.** `test_a_swap_that_stops_the_only_ring_that_answers_is_undone`, `test_a_swap_keeps_the_last_ring_that_answers_until_the_broken_one_is_dealt_with` and
`test_with_dead_rings_it_goes_on_and_keeps_a_way_back` in `tests/loader/test_ways_back.py` failed without the fixes.
`test_an_amendment_is_undone_if_its_one_good_ring_is_lost_after_the_swap` is expected to fail.

**Cost.** An amendment that would have succeeded beside a lost west now waits for it. By the code, if west is undrained before the undoing, 30 s of its
silence still brings east back, as beside a kept ring.
