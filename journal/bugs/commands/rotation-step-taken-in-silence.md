# A repeated `credentials rotate` skipped a step

Found as a lead by an independent tester, a model, from `operator`'s `lead-repeated-rotation.py`.

**How it showed.** Ctrl-C late in a step printed nothing. The repeat took the next step, so no machine got the first, and one that restarted would be cut off.

**Cause.** The files said which step came next, and nothing said whether the operator had heard of the last.

**Fix.** `credentials/unreported-step` names a step from before it is taken until its report is flushed. A run that finds that step taken completes it, and reports it.
The last step is not repeated so: a script that rotates months later would then stop one step short, with the old credentials still trusted. A new first step cuts nobody off.

**Test.** `test_a_step_that_was_taken_in_silence_is_reported_by_the_next_run`, with SIGINT and SIGKILL.

**Cost.** One more file during a step. Release 0.14.0 ignores it.
