# A supplier that had not heard of a load denied having its weights

**Found by** a model that compiled the known bugs, by reading. The fixer reproduced it.

**How it showed.** A fetch failed for good against a door that offered only an older generation when the link was made. That was
shown with real helpers behind the loader's own `_supply`, not with a whole loader.

**Cause.** A loader's helper learns what to offer only when a link is made, and a node keeps its link. The earlier guard asked
only for any share.

**Fix.** A node that has not heard of the generation closes the link, which counts as silence. The asker dials again.

**Tests.** `test_a_leader_that_offers_an_older_generation_fails_no_fetch` in `tests/weights/test_mending.py`. Beside it,
`test_a_loader_that_alone_has_the_weights_may_die_once_it_has_saved` runs the first report of this on a real cluster.

**Cost.** None.
