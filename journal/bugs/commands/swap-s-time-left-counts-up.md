# A swap's time left ran out early, and then counted up

Found by an independent tester, a model: `page`, find 2.

**How it showed.** The page said "3 s left" with 60 s to go, and then rose to over a minute.

**Cause.** After the first turn the forecast went by the pace alone. An overdue turn ate the time of the turns behind it, and at zero
the figure fell back to an estimate that grows with the time spent.

**Fix.** An overdue turn takes nothing from later ones, the running answers bound the forecast from below, and nothing stands in for a
forecast that has run out. The first figure of a load is still only that of its phase.

**Tests.** `test_the_time_left_of_a_swap_never_counts_up_though_later_turns_take_longer`.

**Cost.** None.
