# A failed `replace` moved a ring that waited

Found by an independent tester, a model: `loader`, `failed-replace-moves-waiting-ring.py`.

**How it showed.** A canary's waiting ring moved to a host with no weights, and `promote` then failed half
way.

**Cause.** A move relies on its stages' start to check the weights, and a waiting ring has none.

**Fix.** The hosts of such a move verify the weights first.

**Tests.** `test_a_ring_that_waits_does_not_move_to_a_host_without_its_weights` in
`tests/loader/test_placement.py`.

**Cost.** Not measured.
