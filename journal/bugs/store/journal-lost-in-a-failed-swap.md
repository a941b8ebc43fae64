# A failed amendment is never undone if the journal is lost in its swap

**Found by** an independent tester, a model (`loader`: `failed-swap-across-a-journal-change.py`). It is a regression since c28f8e1.

**How it shows.** The swap has stopped the old ring, the journal is lost, and the new ring fails. Nothing answers, and `rollback` is refused.

**Cause.** By the code, the recovered state has the old ring only in the completion's plan, where `before_amendment` does not look.

**Fix.** None. One was [tried and undone](lost-journal-forgets-the-way-back.md).

**Test.** `test_a_failed_amendment_is_undone_though_the_journal_was_lost_in_its_swap` in `tests/loader/test_ways_back.py` is expected to fail.
