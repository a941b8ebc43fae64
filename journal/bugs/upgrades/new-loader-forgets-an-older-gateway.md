# A new loader forgot an older gateway that was restarting

Found by an independent tester, a model: part `t-operator`, script `older-gateway-forgotten-by-a-new-loader.py`.

**How it showed.** In an upgrade a gateway of 0.6.0 and the loader both restart. A request that a new gateway answered
meanwhile got 422 when it was resent to the old one.

**Cause.** Only the loader's memory held which gateways were older.

**Fix.** The loader tells the gateways their names and when each was last heard, and they say it back in every status. A
loader believes that only of a gateway that it has not heard itself. Taking every absent gateway for an older one would
have let resends with another label through after any restart of the loader, and the journal has no record that fits.

**Test.** `test_a_new_loader_learns_from_the_gateways_of_an_older_one_that_is_away` in
`tests/gateway/test_resent_bodies.py`.

**Cost.** An optional field in two messages, empty outside an upgrade.

**Later.** It was still forgotten if every upgraded gateway restarted together with the loader. Each now keeps the names in `older-gateways.json`, and goes by
them from its start. On processes, with a gateway of 0.6.0, the resend got 422 before and its answer after. The tests are
`test_an_older_gateway_is_known_when_all_the_others_restart_with_the_loader` and the one after it. The first had played gateways with no disk, and now restarts one on its file.
That costs a synced write every 10 s in an upgrade. A gateway that was stopped in an upgrade also leaves labels out of the hash until the loader's first word.
