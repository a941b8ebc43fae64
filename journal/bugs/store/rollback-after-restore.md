# After a restore, a rollback skipped a load

Found by independent testers, which are models: `record`, `rollback-skips-a-generation.py`; `operator`,
`rollback-after-restore-picks-older-weights.py`.

**How it showed.** A, a backup, B, C and a restore. `rollback` loaded A and exited 0.

**Cause.** The journal took the newest complete load that it happened to know.

**Fix.** The state keeps the ranges of numbers that were given out without it. If one that it lacks lies
between the candidate and the current load, `rollback` refuses, and a restoration loads nothing.

**Tests.** The three `test_an_old_journal_...` in `tests/loader/test_succession.py`.

**Cost and misses.** It also refuses while a node that may know more is unheard. My first version refused in
the loader's first review after any loss, though every node had reported.

My first version also chose weights whose `unload` the journal had missed. It now refuses if they were gone when
a load that it missed was saved.
