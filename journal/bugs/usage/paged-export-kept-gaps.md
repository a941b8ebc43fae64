# An export of many pages kept gaps that its digest had cleared

A lead of an independent tester, a model, in the part `operator`. It had no script. I reproduced it on the real ledger with small pages.

**How it showed.** `usage --by request` for a period with over 2,000 requests was complete. After the ledger was rebuilt with a host
away, it gave the same lines but was incomplete. A shorter report was complete.

**Cause.** The first page went out with its gaps. Only the last page compares the digest, and the command keeps every page's gaps.

**Fix.** A report with a digest names its gaps on its last page only.

**Test.** `test_an_export_of_many_pages_is_judged_as_a_whole`. The fix costs nothing.
