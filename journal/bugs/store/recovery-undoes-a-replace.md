# A recovery made a spare of a host that the operator had replaced

Found in a review of the tests, by a model.

**Cause.** `recover` took the list of hosts that were given up from a gateway that had not heard of the `replace`.

**Fix.** If a node is absent, or has seen lost entries that no gateway has, the recovery treats all those hosts as replaced.

**Test.** `test_a_recovery_from_a_stale_gateway_makes_no_spare_of_a_replaced_host`.

**Cost.** After such a recovery, a host that was only given up is a standby again only if a plan names it.
