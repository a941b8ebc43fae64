# A day that had not ended was exported as complete

Found in 0.14.0 by an independent tester, a model, with `unfinished-day-is-exported-as-complete.py`.

**How it showed.** `usage --by day,tenant --csv --require-complete` marked today's line complete with 20 tokens, and later with 40.

**Cause.** Only a report with `--until` could be told that its period had not ended.

**Fix.** By day and with no end, a report has the gap "the last day has not ended". So JSON, the API and 0.14.0's command all show it. CSV still marks the earlier
days complete, and those are then final even if a clock's gap is accepted.

The tester also wanted `until` to name the report's moment. A report with no end reads whole hours' totals, which may have a few later requests. A job that began
its next period at that moment would bill them twice, so `until` stays null, and the manual says to bill with `--until`.

**Tests.** `test_a_day_that_has_not_ended_is_not_complete`, `test_only_the_lines_of_days_that_have_ended_are_complete`, `test_days_that_a_fast_clock_has_called_complete_stay_final`.

**Cost.** `--by day --require-complete` now needs `--until`.
