# A hung keeper or parked process failed the next load

A tester, which is a model, saw it with stopped helpers (`record` of the review of 0.8.0). [The first fix](stopped-helper-fails-the-load.md) mended only those.

**Cause.** Nothing timed them. A plain deadline would kill a helper that is importing its back end on a slow machine.

**Fix.** The agent kills a helper that owes something and has done no work at four looks in a row: no processor time, no runnable thread and no wait for a disk.
A child owes the taking of its job. A keeper owes a birth, or the news of a death. The next keeper is asked for the births that the hung one owed,
since a check whose process is never born would fail the load. The log names the helper. `status` has nothing lasting to show.

**Test.** `test_a_hung_helper_process_fails_no_reload` holds the helpers with `ptrace`, which SIGCONT does not end.

**Cost.** Each hung helper delays a load by about 10 s.

**Second fix.** A helper that spun, or waited for a dead disk, counted as working. Progress is now a change in its page faults or its size, which an import
always makes. A look does not count while it gets next to no processor time. A helper that outlives its kill is written off at the next look, unless it is an orphan,
which holds a device. `test_a_helper_process_that_spins_or_cannot_die_fails_no_reload` overwrites a helper's system call with a loop, or holds it at its exit.
No real dead disk was tried. An import that waits 8 s for one read is now begun again.

**Wrong guess.** The first test made the process spin only after it had taken its job. That is a stage that hangs as it starts, which has `place_s` by design.
