# Expiry read every request while a run was silent

It was a lead from reading the code. I reproduced it on a ledger in memory, by counting SQLite's steps.

**How it showed.** With more details than its limit and a silent run, each round of expiry read all of them, every 30 s, while booking waited.

**Cause.** The search for the oldest details had no bound that an index could use, and a silent run leaves none old enough to end it.

**Fix.** It is bounded by when a request began, which changes no result and costs nothing.

**Test.** `test_details_that_a_silent_run_holds_back_are_not_read_in_search_of_old_ones`.
