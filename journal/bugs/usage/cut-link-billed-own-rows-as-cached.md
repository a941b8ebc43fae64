# After a cut link, a request's own prompt was billed as cached

Found by an independent tester, a model, in the part `core`, with `cut-link-bills-own-prompt-as-cached.py`.

**How it showed.** A cluster's only request had about 8,200 of 16,002 tokens cached.

**Cause.** The head's word of the rows that it had read died with the link.

**Fix.** The head itself [takes those rows off](resend-stated-another-count.md).

**Test.** `test_the_count_goes_by_the_rows_that_came_back_for_any_session_of_the_request`.

**Not changed.** The same tester's `list-bills-its-own-rows-as-cached.py` shows that prompts of one list count each other's rows
as cached. Those rows ran once, so billing them as uncached would break the formula for `rows`. The manual now says so.
