# A dial that was cancelled as it succeeded left its link open

Found by a model that was tracing a hang of `test_a_node_leaves_a_silent_loader_for_one_that_leads` in CI.

**The hang was the test's fault.** A node dials all loaders at once, and gives up the other dials when one answers. The test made the standby lead as soon
as the node heard the leader, and spoke on the first link that the standby took. For one turn of the event loop, that can be the dial that the node has just given up.
The node then dialled again, as it should, and the test never spoke on that link. A sweep that ended the standby's handshake 0 to 13 turns after the leader's
hung at 6 turns, and at no other. It needs no stall. The first guess, that a stall had made the node leave the leader early, did not reproduce in 40 placed stalls.
In the test, dials of the standby now fail until it leads. Its assertions are the same.

A real loader is not harmed by such a link. It counts a node only once the node has spoken, and the node's next word clears the note that it closed a link.

**The bug beside it.** `dial_loader`, `_sit_out` and the operator's `connect` cancelled their dials, which does nothing to one that has just succeeded.
Its link stayed open and unread until the loader closed it.

**Fix.** Every link that a dial makes is either returned or closed. `redial.abandon` cancels a dial, or closes its link.

**Tests.** `test_a_link_that_is_made_just_as_its_dial_is_cancelled_is_closed` in `tests/net/test_links_to_loaders.py`.

**Cost.** None.
