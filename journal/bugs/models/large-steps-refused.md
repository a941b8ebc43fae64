# Steps such as 1048576 were refused

Found by an independent tester, a model: part `v-grammar`, `step-refused-on-a-running-generation.py`.

**How it showed.** With a `minimum` of 0, steps that version 4 enforced got 400, even on a running generation and for a resend.

**Cause.** The unreleased version 5 limited remainders whatever the bounds, and its grammar is also written to check an older generation's answers.

**Fix.** llguidance gets those steps again. Where version 5 refuses a schema, an older generation is held to version 4.

**Test.** `test_a_large_step_that_version_4_enforced_is_enforced` and `test_a_generation_of_an_earlier_release_keeps_taking_its_steps`.

**Cost.** Until the next load, a step that version 5 refuses, such as 500000003, is enforced only as well as before.
