# The checker missed that a ring had returned, since a lost host kept its old stage

The simulator found it, at seed 192281701950 of 5f66272b. The product did what it should.

Ring east of generation 1 had one stage, on h4. A load retired that ring, while h4 was lost and standby h1 took over its stage in ring west.
The load then failed, and east returned on h1, because a way back follows takeovers (`intent.moved`). The checker allows that to a ring that has returned.

It knew of a return only from a process list without the ring. The lost host could not stop its retired stage, so there was no such list, and
the checker saw a duplicate on an unplanned host. The old stage was fenced 3 s before the new one started, and stopped when h4 came back.

**Mend.** The simulator's lists name the rings that run under a returned ring's id, such as `east~2`. The rule for where such a ring may run is unchanged.

**Not chosen.** Taking a ring for gone once it is only on lost hosts. That would excuse a move of a live ring to another ring's standby.

**Test.** `test_a_ring_may_return_while_its_lost_host_still_has_the_retired_stage`, which also convicts a wrong host and a ring that has not returned.
