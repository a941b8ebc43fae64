# Accepting a clock's gap later looked like a restored backup

An independent tester, which is a model, found it (`bills`, `accepted-clock-gap-fakes-a-restore.py`).

The acceptance takes back how far periods are closed, but the journal's mark of that time stayed. When
the clock reached the mark, the ledger took itself for an old copy, and doubted every export of an older release.

A mark that lies in an accepted gap of the clock is now ignored.
`test_accepting_that_the_clock_went_back_is_not_later_taken_for_a_restore` shows it.

**Cost.** Not measured.
