# Accepting a clock's gap reopened an exported period

Found by an independent tester, a model, in the part `bills`, with `final-period-reopens-after-clock-step.py`.

**How it showed.** A period was exported with 3 requests under a clock that was 30 s fast. After the `--accept` that
`status` advised, it had 8.

**Cause.** Accepting took the closed time back to the present, so that a clock which had been years ahead would not date
all usage there.

**Fix.** The ledger remembers each period that it has reported complete, and the closed time never falls below the last
of those.

**Test.** `test_accepting_a_fast_clock_s_gap_reopens_no_export`.

**Cost.** A row for each export. After an export under a fast clock, usage is dated at its end until that time comes,
however far off it is.
