# The rollback of a canary dropped the amendments of what served

**Found by** an independent tester, a model (`commands`: `rollback-of-a-canary-drops-amendments.py`).

**How it showed.** A limit that had been raised on a rollback's generation fell back, and requests got 429.

**Cause.** If the way back was itself a rollback, the plan came from the load that it had restored.

**Fix.** The plan comes from the way back. The first load gives only the number in the message.

**What failed.** I guessed that the rollback of a pending load had the same fault, as the tester had. It did not.

**Tests.** `test_a_rollback_to_a_rollback_keeps_its_amendments` in `tests/loader/test_same_weights.py`, and on real processes
`tests/faults/test_chosen_weights.py`.

**Cost.** None known.
