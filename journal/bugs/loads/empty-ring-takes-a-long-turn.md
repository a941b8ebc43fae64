# A draining ring that had just emptied took a long turn

[A measurement of a whole cell](../../measurements/the-cell-at-its-limits.md) showed it: three rings had just emptied when each took one more turn,
which prolonged the reload. A reviewer, a model, found the first fix incomplete.

**Cause.** A gateway weighs a turn against the ring's tokens left, and took 0 for "not reported yet". The first fix knew better only if that gateway
had seen the ring at work in its drain.

**Fix.** A head that says that it drains, and has no session, has no tokens left. Each gateway can see that in one report.

**Tests.** `test_no_long_turn_goes_to_a_ring_that_has_just_emptied` and the next. The cell was not measured again.

**Cost.** Such a conversation moves to the new ring sooner, and is read again there.
