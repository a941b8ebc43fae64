# Slow commits kept the loader's timers from running out

A lead from reading the code.

**How it showed.** In a test of the core with every commit taking 1.6 s, a load that could not start never reached
its deadline.

**Cause.** A gap of over 1.5 s between reviews counts as a standstill, which starts all timers again.

**Fix.** A gap is a standstill only if it is also half as long again as the one before, or over 3 s.

**Test.** `test_a_deadline_still_comes_when_every_commit_is_slow` in `tests/loader/test_weak_stores.py`.

Commits that always take over 3 s still stop the timers. Nodes then drop their links to the loader too.

**Cost.** Not measured.
