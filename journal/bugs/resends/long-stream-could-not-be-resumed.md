# A long stream could not be resumed under a small `--keep`

Found by an independent tester, a model, in the part `clients`, with `long-stream-cannot-be-resumed.py`.

**How it showed.** A stream had run for 820 s when its gateway was killed. Its resume got 410 `resend_expired`, though
the ledger had its details.

**Cause.** An excess of details moved the horizon to ten minutes ago. A running request held back only their deletion.

**Fix.** Gateways report their oldest running request, and an excess moves the horizon past none that was heard of in
the last 200 s. At first resends did not count, lest one client defeat `--keep` for a week, and so a second resume got
410. They now count for a day after the request's birth, which is as long as one client can hold details back.

**Test.** `test_an_excess_of_details_moves_no_horizon_past_a_stream_that_may_be_resumed`.

**Cost.** Details go about 200 s later after a long stream's end.
