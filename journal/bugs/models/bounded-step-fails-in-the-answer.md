# A step of 65536 between two bounds ended in `model_error`

Found by an independent tester, a model: part `v-grammar`, `bounded-step-dies-in-the-answer.py`.

**How it showed.** The schema was accepted, and then each answer failed.

**Cause.** Between two bounds, llguidance runs out of fuel on so many remainders.

**Fix.** From 65,536 remainders on, such a step is refused unless its multiples can be listed. A tool that is not strict drops it.

**Test.** `test_a_step_that_would_fail_within_the_answer_is_refused`.

**Cost.** Only under version 5 of the rules. The limit comes from trying steps, so a smaller one may still prove too costly within an answer.

**Wrong guess.** That only bounds 1e12 apart fail. So do 0 and 2**33.
