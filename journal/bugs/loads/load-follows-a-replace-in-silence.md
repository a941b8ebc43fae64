# A load follows an unfinished `replace` in silence

Found by the simulator: seed 44651203177 at 12ad71df.

**How it showed.** While h1 was being replaced by h2, one review saved a load on h1 and unloaded the moving generation.
The load ran on h2, and reported success with no note.

**Cause.** `State._retire` applies a retired ring's unfinished `replace` to every target, also to one with no rings yet.
Their `first_hosts` then have the new host, so `outlook._notes` sees no move. The checker is right.

**Open.** No fix was tried. The notes could compare with the plan as it was saved.

**Test.** `test_a_load_names_the_host_that_an_unfinished_replace_gave_it` is expected to fail.
