# A failed amendment is not undone if the journal is lost in its swap

**Found by** an independent tester, a model. It is a known issue.

**How it shows.** An amendment under `swap` has stopped every ring, the journal is lost, and the new rings fail. Nothing answers.

**Cause.** Nodes do not remember retired rings, so the journal sees no ring that the swap has stopped.

**Tried and undone.** The rings of the last completion, which gateways remember, came back if no ring served. That
[restored weights that had been rolled back](lost-journal-restores-rejected-weights.md), which is worse. It also did not help
beside a kept ring that is dead or drained, as a reviewer, a model, showed on the core.

**Tests.** `test_a_failed_amendment_is_undone_though_the_journal_was_lost_in_its_swap` in `tests/loader/test_ways_back.py` is
expected to fail unless the old ring still drains. So is the next test, where the journal is lost.
