# After all hosts had slowed, a reload moved one of them

**Found by** an independent tester, which is a model: `health`, `reload-singles-out-a-host.py`.

**How it showed.** All stages became three times slower. After one agent's restart and a reload, the other host was given
up. A reload that moved a layer did the same.

**Cause.** [Agents remember their costs](slow-host-forgotten.md), but not through a restart or a change of layers.
The host that remembered looked three times slower than it had been, and the one that had forgotten looked well.

**Fix.** Agents report how old each past is, for stages and links. A remembered past is compared only with those that
are as old. The loader's own pasts are compared as before.

**Test.** `test_a_past_counts_only_beside_one_that_is_as_old`.

**Cost.** One more number for each stage and neighbour in a status. If the host with the oldest past slowed before a reload
or a loader's restart, it stays.
