# After a fast clock is corrected, no begun stream can be resumed

Open. Found by an independent tester, a model: `record`, `corrected-clock-refuses-every-resume.py`.

**How it showed.** After a leader whose clock was over 60 s fast, every begun stream got 410 `resend_expired` when it resumed.

**Cause.** `Births.admit` takes a birth in the future for an edited id.

**Fix.** None was tried. The tester suggests admitting a resume whose event id has a mark that verifies, since that covers the birth.

**Tests.** One case of `test_a_stream_is_resumed_after_a_fast_clock_is_corrected` is expected to fail.
