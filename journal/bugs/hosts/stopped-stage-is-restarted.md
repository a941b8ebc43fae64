# A stage that was stopped for `hung_s` was restarted

A model that listed the promises found two that collide: with no standby a pause causes no restart, and a hung stage gets a new process after `hung_s`.

**Cause.** The agent judged by silence alone, though the kernel says whether a signal has stopped a process.

**Fix.** In the last second before `hung_s`, a stopped stage gets SIGCONT, and its step's time begins again. Waiting for whoever stopped it was
not chosen: a stray signal would then end every stream, where today they resume.

**Test.** `test_a_stage_that_is_stopped_for_hung_s_is_continued_and_not_restarted`. The test of a hung stage had used SIGSTOP as its hang, and so
demanded this bug. It now holds the stage with `ptrace`, and checks all that it did.

**Impossible for other pauses.** A debugger or a freezer may let go a second after `hung_s`, or never, and no signal ends its hold. Until then
both cases look the same. A restart breaks the first promise in one, and a wait loses every stream in the other.
`test_a_stage_that_is_paused_for_longer_than_hung_s_is_not_restarted` stays an expected failure.
