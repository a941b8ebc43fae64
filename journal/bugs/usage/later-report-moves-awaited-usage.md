# A report of a later period moves the usage that a rebuilt ledger awaits (open)

Found by an independent tester, a model: part `w-last`, script `later-report-vouches.py --all-back`.

**How it shows.** After `recover`, and before the old nodes are back, `usage --since` the recovery is complete. The nodes then return with all their logs.
The earlier period has 0 of 220 rows and says `complete`, and the total has all 220. Had that period been exported, it would be refused as changed.

**Cause.** The ledger has one time before which all is closed, and any complete report raises it, whatever gaps lie before its own period. What is booked later is dated after it.

**No fix was tried.** The ledger would have to close periods one by one, or call none complete while any earlier gap is open. Both change how every late log is dated.

**Test.** `test_a_report_of_a_later_period_moves_no_usage_that_a_rebuilt_ledger_awaits` is expected to fail.

**Cost.** None, as nothing changed.
