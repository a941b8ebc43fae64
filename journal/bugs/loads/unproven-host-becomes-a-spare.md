# A new load took a host that had just been given up for a spare

**Found by** the simulator, with seed 911725860351.

**How it showed.** Promise 3: a stage of generation 3 ran on h3, which its plan did not name. Ring west had given h3 up as hung
0.2 s before that load.

**Cause.** `reconcile` carried a given-up host into the new plan if the running ring of the same name listed it as a standby, and
took that for proof that it had recovered. But the old plan itself named h3 for east, which h3 had never left. The check was
right.

**Fix.** The host must also have left that ring, by the test that `recovered` uses to make a spare.

**Tests.** `test_a_host_that_another_ring_has_just_given_up_is_no_spare_of_the_next_load` in
`tests/loader/test_swaps_and_standbys.py` failed without the fix. The seed passes.

**Cost.** None known.
