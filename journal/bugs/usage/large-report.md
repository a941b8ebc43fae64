# A large usage report always failed on PostgreSQL

Found by an independent tester, a model: part `operator`, script `large-report-fails-on-postgres.py`. Slow links and
large catch-ups were leads from reading the code.

**How it showed.** A report of 480,000 lines ended in "idle-in-transaction timeout" at every try.

**Cause.** The ledger computes between the statements of a transaction, in reports and in bookings, and the server
ended a session that was idle for 2 s. A report was also queued on its link all at once, and a link with 64 MiB
unsent is dropped.

**Fix.** The ledger's session may idle for 2 minutes, since a successor now ends it. A report is sent 250 lines at a
time, as fast as the command reads them.

**Test.** `tests/usage/test_troubled_ledger.py`:
`test_a_report_may_compute_for_longer_than_a_paused_leader_is_waited_for` and
`test_a_report_is_sent_no_faster_than_it_is_read`.

A standby of an earlier release does not end the session, and can wait those 2 minutes.

My first try at pacing killed the loader, which the testers' scripts showed: on a link that it had accepted, uvloop gave
the writer its TLS layer in place of the stream's protocol. Any test of `usage` on real processes now shows that.

**Cost.** Not measured.
