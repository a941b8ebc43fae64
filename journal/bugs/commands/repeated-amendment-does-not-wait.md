# A repeated amendment did not wait for the old host's answers

**Found by** an independent tester, a model (`commands`, with no script).

**How it showed.** After `--timeout`, the repeat exited 0 while answers still ran there.

**Cause.** Only a request that began a move followed it.

**Fix.** A request that changes nothing follows it too.

**Tests.** `test_a_repeated_amendment_waits_for_the_answers_on_the_old_host` in `tests/loader/test_same_load.py`.

**Cost.** None known.
