# A failed amendment was neither finished nor undone beside a drained or dead ring

**Found by** an independent tester, a model (`t-core`: `failed-amendment-beside-idle-ring.py`).

**How it showed.** Rings a and b were to give way to c and d. A was stopped, b was drained or dead, and c failed. Nothing
answered, and d waited for ever.

**Cause.** B was still to be replaced, so c kept the only turn. D never had an error, and the undoing needed one of every new
ring.

**Fix.** While an amendment's swap leaves nothing to answer, a ring that stops no other needs no turn. A ring that still needs
room is not awaited by the undoing, since no room is made after an error.

**Tests.** `test_a_removed_ring_that_takes_no_request_holds_up_no_failed_swap` in `tests/loader/test_ways_back.py` failed without
the fix.

**Cost.** In that outage more than `rings_at_a_time` rings may start at once.
