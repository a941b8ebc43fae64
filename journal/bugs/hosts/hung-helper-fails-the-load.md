# A hung keeper or parked process failed the next load

A tester, which is a model, saw it with stopped helpers (`record` of the review of 0.8.0). [The first fix](stopped-helper-fails-the-load.md) mended only those.

**Cause.** Nothing timed them. A plain deadline would kill a helper that is importing its back end on a slow machine.

**Fix.** The agent kills a helper that owes something and has done no work at four looks in a row: no processor time, no runnable thread and no wait for a disk.
A child owes the taking of its job. A keeper owes a birth, or the news of a death. The next keeper is asked for the births that the hung one owed,
since a check whose process is never born would fail the load. The log names the helper. `status` has nothing lasting to show.

**Test.** `test_a_hung_helper_process_fails_no_reload` holds the helpers with `ptrace`, which SIGCONT does not end.

**Cost.** Each hung helper delays a load by about 10 s. One that spins, or waits for a dead disk, counts as working, so `place_s` still ends that load.
