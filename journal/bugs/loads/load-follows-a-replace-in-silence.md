# A load follows an unfinished `replace` in silence

Found by the simulator: seed 44651203177 at 12ad71df.

**How it showed.** While h1 was being replaced by h2, one review saved a load on h1 and unloaded the moving generation.
The load ran on h2, and reported success with no note.

**Cause.** `State._retire` applies a retired ring's unfinished `replace` to every target, also to one with no rings yet.
Their `first_hosts` then have the new host, so `outlook._notes` sees no move. The checker is right.

**Fix.** The reconciler runs after each request that changes the journal, so no request finds a load without rings. The load
keeps its plan's hosts, as it does when the two requests come a moment apart.

**Not chosen.** A note of the move. The load would still have run on a host that its plan does not name.

**Test.** `test_a_load_keeps_its_hosts_if_an_unload_ends_a_replace_at_that_moment` failed without the fix. It replaces the
expected failure, which a note would have satisfied too.

**Cost.** One more pass of the reconciler for each further change in the same review.
