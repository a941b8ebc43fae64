# A long stream could not be resumed under a small `--keep`

Found by an independent tester, a model, in the part `clients`, with `long-stream-cannot-be-resumed.py`.

**How it showed.** A stream had run for 820 s when its gateway was killed. Its resume got 410 `resend_expired`, though
the ledger had its details.

**Cause.** An excess of details moved the horizon to ten minutes ago. A running request held back only their deletion.

**Fix.** Gateways report their oldest running request, and an excess moves the horizon past none that was heard of in
the last 200 s. Resends do not count, or one client could defeat `--keep` for a week. So a stream that runs on for
minutes after a resume may still get 410 at a second one.

**Test.** `test_an_excess_of_details_moves_no_horizon_past_a_stream_that_may_be_resumed`.

**Cost.** Details go about 200 s later after a long stream's end.
