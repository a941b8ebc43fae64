# A key got a second answer while the hosts with its copies were off

An independent tester, a model, found it (`last-operator`: `keys-of-a-gateway-forgotten-in-the-halt.py`). The machine with the loader and
a gateway was lost, and two hosts were off. After `recover` and a load, a resend got another text.

**Cause.** Absent hosts were awaited only if two gateways were lost, or the only one. A gateway that was forgotten during the halt was
not counted. And a surviving gateway was assumed to have every key, though it may have been away when one was bound.

**Fix.** They are awaited once any gateway's log is lost, whether it was forgotten before or after `recover`, or left out.

**Tests.** `test_two_absent_hosts_are_awaited_though_another_gateway_survives` failed without the fix. The scene on real processes is
`test_absent_hosts_copies_are_awaited_if_the_gateway_was_forgotten_in_the_halt`. One case of
`test_no_dead_host_is_awaited_if_a_survivor_has_every_key` asserted the wrong assumption, and now has no lost gateway.

**Cost.** If a recovery lacks one gateway and two hosts, new keys get a 503 until one of those hosts returns or is forgotten, for at most a day.
