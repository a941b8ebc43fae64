# A paused loader forgot which streams were running

A tester, a model, gave this as a lead in 0.14.0. It was shown only by the test below.

**How it would show.** With `--keep` exceeded, and after a pause of 200 s, the horizon passed a running stream. Resuming it then got a 410.

**Cause.** The ledger remembered running streams for 200 s by the clock, and hears nothing while it is paused.

**Fix.** It remembers them for seven steps of the horizon, which is less code too.

**Test.** `test_an_excess_of_details_moves_no_horizon_past_a_stream_that_may_be_resumed`. The fix cost nothing.
