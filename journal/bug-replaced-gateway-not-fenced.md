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
