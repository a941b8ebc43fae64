# A resent list from before 0.9.0 gained rows

Found by an independent tester, a model, in the part `fixes-store`, with `resent-list-adds-rows-after-upgrade.py`.

**How it showed.** After an upgrade and an eviction, a resend raised `rows`.

**Cause.** Format 7 has one count for a list, and the ledger gave it all to the first prompt.

**Fix.** For such a list, the positions that its earlier attempts skipped are the cached ones.

**Tests.** `test_a_resend_adds_no_rows_to_a_list_of_prompts_that_format_7_billed`.

**Cost.** None.
