# A whole log that came after the retention was dropped

Found by an independent tester, a model, in the part `bills`, with `late-log-is-never-billed.py`.

**How it showed.** A machine whose gaps had been accepted returned after 8 days. Clients had got 48 tokens, and the
total stayed at 8.

**Cause.** With the details gone, the ledger could not tell a first report from a repeat, and dropped both.

**Fix.** Accepting a run's gap records that time. Details of it move to another table when they expire, until the log
has come or 35 days have passed.

**Test.** `test_a_log_that_comes_after_its_details_have_expired_is_billed_once`.

**Options that were not built.** The tester suggested booking whatever says that it is a first sending. But a head's
copy, a later stage or a resend elsewhere may have had it billed already. Keeping the details in their own table would
count them against `--keep`, and so shorten every other request's time for resends.

**Cost.** About 400 bytes for each request of the gap's time, for up to 35 days. A full ledger gives them up. What a
node serves after its gap was accepted is still dropped, with a gap, if it comes later than the retention.
