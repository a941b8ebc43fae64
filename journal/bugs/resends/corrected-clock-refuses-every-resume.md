# After a fast clock is corrected, no begun stream can be resumed

**Found by** an independent tester, a model: `record`, `corrected-clock-refuses-every-resume.py`.

**How it showed.** After a leader whose clock was over 60 s fast, every begun stream got 410 `resend_expired` when it resumed.

**Cause.** `Births.admit` took a birth in the future for an edited id.

**Fix.** A resume whose event id has a mark that verifies is admitted, as the tester suggested. The mark covers the request's id, and so its birth,
and only a gateway can make one. A bare completion id has no mark, so one from the future is still refused.

**Test.** `test_a_stream_is_resumed_after_a_fast_clock_is_corrected`.

**Cost.** None. The mark is checked only for a birth in the future.
