# `load` succeeded while a replaced gateway still served the old generation

Found by an independent tester, a model: part `record`, script `replaced-gateway-serves-old-generation.py`.

**How it showed.** A partition took gateway g1 and the ring's host. A new machine took the name g1, `load` exited 0,
and the first g1 went on answering from the old generation.

**Cause.** The fence was counted by name.

**Fix.** When a gateway's name joins from another address, every ring that the former machine knew counts it as
unfenced. One of the ring's own hosts can still silence the ring, and `forget gateway NAME` says that the former
machine is off.

**Test.** `test_a_load_is_not_complete_while_a_replaced_gateway_may_use_the_old_ring`.

**Cost.** The first reload after a gateway was killed and came back at another address takes two leases longer. If
none of the ring's first hosts is left, it needs `forget`.

**Afterwards.** An independent tester of the fix, a model, showed that a gateway which came back elsewhere with its
own disk made the next `load` fail (`load-fails-after-addresses-change.py`). Only a gateway that joins with no
memory now leaves a former machine behind, and the cost above applies to it alone:
`test_a_gateway_that_comes_back_elsewhere_with_its_own_disk_holds_no_load_up`.
