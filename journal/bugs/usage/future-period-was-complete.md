# A period that had not begun was complete

An independent tester (a model; operator's tools) gave the lead: `usage --since` a time to come, with no `--until`, said `complete`.

**Cause.** Only the period's end was compared with the present. **Fix.** So is its start.

**Test.** `test_a_period_that_has_not_begun_is_not_complete`. **Cost.** None is known.
