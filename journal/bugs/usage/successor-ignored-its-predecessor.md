# A gateway that started while its predecessor stopped never read that one's usage

Found by an independent tester, which is a model (`bills`, `successor-ignores-stopping-gateway.py`).

**How it showed.** 0 of 285 tokens were billed, with a false gap about lost power.

**Cause.** Earlier runs were looked at once, at the start, when the predecessor still held its lock.

**Fix.** Every round looks again, until no other run on the folder is alive.
`test_a_successor_that_started_too_early_bills_what_its_predecessor_leaves` shows it. It cost nothing.
