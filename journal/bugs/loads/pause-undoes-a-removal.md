# A pause of 35 s failed a healthy generation, and brought a removed ring back

**Found by** an independent tester, a model (`loader`: `pause-undoes-a-removal.py`, also with `--drained`).

**How it showed.** An added ring had failed beside a ring that served throughout. That ring's host was paused, the generation failed, and a resend by key got 410.

**Cause.** A removed ring left `served_last` only once every planned ring served, which never happens if the load went on without one. And a removed ring counted as a way back though it was drained.

**Fix.** Rings that the load had already completed with are not awaited. A drained ring is no reason to undo an amendment.

**Tests.** The two `test_a_pause_undoes_no_...` in `tests/loader/test_ways_back.py` failed without the fix.

**Cost.** Not measured.
