# A lone gateway's key got a second answer when both disks were lost

It was a known issue of 0.9.0. It was [what an earlier fix left](key-lost-with-store-and-gateway.md).

**How it showed.** After `recover` and `forget gateway`, a resend was a new request.

**Cause.** Only a second gateway kept a third copy.

**Fix.** Two hosts log each key too. The loader signs those copies, so a host's credential plants none. After a recovery it
awaits every linked host's log, and the others' if they may have a key's last copies.

**Tests.** `test_a_lone_gateway_s_key_gets_no_second_answer_when_both_disks_are_lost`,
`test_a_host_is_awaited_once_a_gateway_is_forgotten_and_returns_only_signed_keys`.

**What failed.** At first hosts got copies only where no other machine had a gateway. A tester's lead showed that all gateways may be off at the recovery.
Another tester, a model (part `fixes-bills`), showed that one dead host kept new keys refused once any gateway was forgotten
(`test_no_dead_host_is_awaited_if_a_survivor_has_every_key`), and that a rotation voided the copies' signatures.

**Cost.** For each key, a signature, four more messages, a stored mark on two hosts, and 132 bytes in four logs. Speed was not measured.
