# After a restore, `rollback` loaded weights that had been unloaded

An independent tester, a model, found it (`rollouts`: `rollback-after-restore-loads-unloaded-weights.py`).
B was unloaded after a backup. After the restore and a load of C, `rollback` loaded B.

The nodes remember that B ended, but only the journal knew why. Now a load that ended while it served, and
that no load followed, is no default: `rollback` asks for a number. The same mistake showed when C failed
to load, and the same rule covers it. A missed unload with a held canary still live is not covered, by the
code: the canary counts as following B. That case was not run.

`test_weights_whose_unload_the_journal_missed_are_no_default` shows it.

**Afterwards.** With a canary, a test of the core showed that `rollback` did load the unloaded weights, whether the
backup had the canary or not. Guessing from how a load ended cannot cover that, so every assignment now lists the recent
loads that were unloaded, and an old journal takes them from any node. The guess stays for assignments of earlier loaders.
`test_weights_that_were_unloaded_beside_a_canary_are_no_default` shows it. The first form treated such an unload as
one that the journal had seen, which turned a refusal into a default and failed the test above. The journal's format is 5.

**Cost.** Not measured.
