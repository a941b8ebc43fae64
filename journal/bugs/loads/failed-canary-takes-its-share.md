# A canary that failed went on answering its share

**Found by** an independent tester, a model (`commands`: `failed-canary-takes-its-share.py`).

**How it showed.** `load --hold 50%` with a mistyped host exited 1, and its other ring answered half of the users.

**Cause.** A canary's ring waited only for rings that were being placed, not for those that could not start. One that served was
never dropped.

**Fix.** All the rings that have a turn begin to serve in one commit. So a canary that serves has been whole, and one that fails
has answered nobody.

**Tests.** `test_a_canary_takes_no_request_until_all_its_rings_can` in `tests/loader/test_failed_canaries.py`, and on real
processes `tests/faults/test_chosen_weights.py`.

**Cost.** A canary waits for its slowest ring, also one that waits for room.
