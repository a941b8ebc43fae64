# A report of no time closed the books over open gaps

Found by an independent tester, which is a model (`t-operator`, `empty-report-redates-bills.py`).

**How it showed.** After a restore with a host away, a report of a generation that did not exist yet in its period
moved 173 exported rows into the next period.

**Cause.** Its start was after its end, so no gap touched it, and it closed all earlier time.

**Fix.** An empty period closes nothing. `test_a_report_of_no_time_closes_nothing` shows it. It cost nothing.
