# A canary was placed on a drained ring

Found by an independent tester, a model: `loader`, `canary-placed-on-drained-ring.py`.

**How it showed.** `load --hold 50%` exited 0, and the canary got no request.

**Cause.** `rings_at_a_time` took the plan's first rings, drained or not.

**Fix.** A held load passes over drained rings, and one that serves uses up no turn.

**Tests.** `test_a_canary_is_placed_on_a_ring_that_is_not_drained` in `tests/loader/test_placement.py`.

**Cost.** Not measured.
