# A second late resend reopened an exported period

An independent tester, which is a model, found it (`bills`, `late-resend-reopens-exported-periods.py`).

A resend whose first sending has expired is a gap. The ledger kept one stretch of time for each such
request, so a further resend widened it over a period that had been exported.

A stretch that ended in a closed period now stays as it is, and the next resend begins another.
`test_a_further_resend_reopens_no_period_that_has_the_last_one` shows it. My first version of that test
failed with the fix in place, and passed once it asked for whole hours, as expired details demand.

The script's `--ledger-lost` case has [its own fix](rebuilt-ledger-counts-a-left-out-resend.md).

**Cost.** Not measured.
