# A stopped gateway's mark did not count

An independent tester, a model, left it as a lead (`fixes-bills`). Two of five nodes were off, and the others were stopped in order and
started again. The loader stayed in `awaiting_marks`, though three had shown their marks. 0.9.0 did the same.

**Cause.** A gateway that stops in order leaves the roster, and a new leader counted only the roster that it began with. So it saw two
of four hosts. A first try to reproduce it had a gateway among the absent nodes, and passed, since that one had left the roster too.

**Fix.** A gateway that the journal knows to have stopped counts once it is back with a signed mark. It is never awaited. A node that
the journal never knew still does not count.

**Tests.** `test_a_gateway_that_was_stopped_in_order_counts_once_it_shows_its_mark` failed without the fix. So did
`test_a_gateway_that_was_stopped_counts_towards_the_marks_of_most_nodes`, on real processes.

**Cost.** If that gateway's disk went back with the store's, it now votes for the old store, as one that was killed always did.
