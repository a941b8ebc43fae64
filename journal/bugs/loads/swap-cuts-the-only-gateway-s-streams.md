# A swap ended the finished streams of the only gateway

Part of what was left of `bugs/loads/drain-ends-before-tokens-arrive.md`.

**How it showed.** The gateway was cut off in a swap's drain, the head finished its answers into the link, and the ring was retired.

**Cause.** No ring is kept for a silent gateway while no other ring answers, since every client would wait. But with no other gateway
in contact, no client could use the new ring.

**Fix.** The ring is then kept, for `stall_s` or until another gateway joins.

**Test.** `test_a_swap_waits_for_such_a_gateway_while_no_other_could_use_the_new_ring`. It was not shown on real processes.

**Cost.** Such a swap takes up to `stall_s` longer.

**Still open,** with another gateway in contact. To wait there was tried: see `bugs/loads/swap-waits-beside-a-dead-ring.md`. The loader cannot
tell a cut from a loss of power, so either those streams end in an error or all clients wait a minute. To have both, the head's
agent would have to keep finished answers after their ring is retired, and gateways ask for them. That was not attempted.
