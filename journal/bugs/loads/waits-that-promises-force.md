# Three waits that other promises force

Impossible to end, each for the reason below. They are known issues from models' reviews, and their expected failures are in
`tests/known/test_outages_by_caution.py`. No code was changed.

**`load` fails if a gateway and a whole old ring are lost.** Either both are off, or both are cut off together and still serve their clients.
Every other node sees the same. In the second case, success would say that no old weights answer, while they do. The pair cannot stop by
itself either: to it the cut looks like a loader's outage, which serving must outlast. Only the operator knows, and says so with `forget`.
See `test_a_load_completes_though_a_gateway_and_a_whole_old_ring_are_lost`.

**Under `swap`, a ring stays down until an old drain has left its standby.** The plan says that the standby has room for one generation.
Loading a second [was tried](standby-waits-for-a-drain.md), and overfills it. Ending the drain cuts answers that make progress, which are
promised to finish. Any other host is outside the plan. So the new ring waits, and its own streams can time out meanwhile. `drain_s` lets
the operator choose the other loss. See `test_a_swap_s_new_ring_gets_its_standby_while_an_old_ring_drains_there`.

**Nothing moves while the loader is halted or awaits marks.** Either the nodes that are away know nothing more, or they know of a later
`unload`, or of a move that has used the next placement's number. The loader and the nodes in contact see the same. In the second case a
takeover would start unloaded weights, or give one number to two placements. Hence the promise that such a loader starts nothing.
See `test_a_standby_takes_over_while_the_loader_doubts_its_store`.

Nor does anything move if a ring loses more hosts than it has standbys. A standby has one host's memory, and no other host may be used, so
no move would let a row through. Moving some stages anyway could spend a shared standby that would have mended another ring.
