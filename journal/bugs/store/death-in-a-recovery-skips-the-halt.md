# A loader that died as a recovery began resumed its backup with no halt

A tester, a model, saw it by reading. It was then reproduced on real processes, with a loader that exits at that point.

**How it showed.** Every disk was lost, and a backup was restored. The loader died after `recover` had given up the lost
copies. The next loader served the backup as if it were current, with no gap in usage and no doubt about keys.

**Cause.** Only the term that began the new era knew that copies had been given up. Its halt came one commit later.

**Fix.** The log shows it: a term that begins with a new era, with no journal record after it. Any later term then starts as that one would have.

**Tests.** `test_a_loader_that_dies_as_it_gives_up_the_lost_copies_still_halts`.

**Cost.** None.
