# A stand-in of one generation got a stage of another that did not name it

The simulator found it, at seed 18624993016 of 5f66272b.

In a reload, standby h1 took over from h2 in ring west of generation 1. Generation 2 had its ring east on h1, and its ring west on h2, with other standbys.
The loader began to move that west to h1 as well, so h1 would have had the stages of two rings against its plan.

**Cause.** A host that was given up becomes a spare for the rings that share a standby with its own. Once it stands in somewhere, it is no longer listed as given up,
so `Spares` knew it only as a stand-in that a plan names in a ring. That also fits a host that never left that ring.

**Fix.** Such a host is a spare only if the ring that names it now runs elsewhere.

**Test.** `test_a_stand_in_of_another_generation_is_no_spare_while_its_own_ring_still_uses_it`.

Seed 155716075785 of eb329ae9 showed a second way. The host had left another model's ring, but by an operator's `replace`, and so was no returned host either.
`test_a_host_that_was_replaced_in_another_model_is_no_spare_for_standing_in` has that scene.
