# A loader that was killed in a backup kept a second copy of the log

Found as a lead by an independent tester, a model, from one run.

**Cause.** Only the next backup cleared `backing-up/`.

**Fix.** A loader clears it as it starts.

**Test.** `test_a_loader_removes_what_it_left_when_it_was_killed_in_a_backup`.

**Not changed.** A holder that is never filled again keeps its `log.damaged`, up to four files. It cannot know that the log has survived elsewhere, so the manual leaves those to the operator.
