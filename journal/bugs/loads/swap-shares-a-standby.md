# Under `swap`, a draining ring moved onto a host of the new generation

**Found by** an independent tester, a model, who saw it once on real processes. It was then shown on the core, and on real
processes.

**How it showed.** The old plan has h7 as its standby, and the new one runs on h7. The old ring loses its host in the drain, and
h7 gets stages of both generations, though a swap needs room for only one. A new ring could move onto a host of the draining one
too.

**Cause.** A standby counted as idle if its own generation did not use it.

**Fix.** A ring with stages passes over the hosts on which a newer generation with `swap` has stages.

**Open.** A new ring still moves onto a host of the old generation. Forbidding that too was tried and undone, since it left
[nothing to answer](standby-waits-for-a-drain.md) for as long as the drain took.

**Tests.** `test_a_swap_moves_no_draining_ring_to_a_host_of_the_new_generation` in `tests/loader/test_swaps_and_standbys.py` failed
without the fix. The test after it is expected to fail.

**Cost.** With no other standby, the draining ring's answers are lost as if it had none.
