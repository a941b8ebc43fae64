# A stage that stuttered was not left

**Found by** [the eleventh check](../../reviews/eleventh-check.md#open).

**How it showed.** A stage that ran for 10 ms in every 50 usually stayed for over 35 s.

**Cause.** Only time inside a step counted as a stop. A short step begins when its stage wakes, and ends before the
next stop, so the whole wait fell before the step.

**Fix.** Each step carries the time at which it was sent. The time for which a free stage did not wake to it counts too.

**Test.** `test_a_stage_that_wakes_late_for_a_step_has_stood_still`. On real processes, with three streams and steps of
1.5 ms, the host was still there after 40 s before, and was left after 13 s afterwards. That is one run each. A first
try, with twelve streams and steps of 5 ms, showed no bug: the host was left after 6 s either way.

**Cost.** A host whose stages alone often wait 25 ms for a core is now left sooner.
