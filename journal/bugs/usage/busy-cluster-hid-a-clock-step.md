# On a busy cluster, a clock that went back by a minute made no gap

Found in 0.14.0 by an independent tester, a model, with `busy-cluster-hides-a-clock-step.py`.

**How it showed.** After a loader that was 50 s fast, the period up to now was complete with 1 of 6 finished requests.

**Cause.** The ledger compared the clock only with checkpoints, which trail a busy run by 60 to 140 s.

**Fix.** It also compares it with the latest request's date, and with when each run was last heard. Neither is enough alone: a resend adds no request, and a run
that has ended is not read. A request's last date will not do, since it includes the birth, which a client can set up to a minute ahead.

**Test.** `test_a_clock_that_goes_back_less_than_checkpoints_trail_makes_a_gap`.

**Cost.** An account has a new field, `heard_at`, which 0.14.0 drops.
