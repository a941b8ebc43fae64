# A swap ended the finished streams of the only gateway

Part of what was left of `bugs/loads/drain-ends-before-tokens-arrive.md`.

**How it showed.** The gateway was cut off in a swap's drain, the head finished its answers into the link, and the ring was retired.

**Cause.** No ring is kept for a silent gateway while no other ring answers, since every client would wait. But with no other gateway
in contact, no client could use the new ring.

**Fix.** The ring is then kept, for `stall_s` or until another gateway joins.

**Test.** `test_a_swap_waits_for_such_a_gateway_while_no_other_could_use_the_new_ring`. It was not shown on real processes.

**Cost.** Such a swap takes up to `stall_s` longer.

With another gateway in contact, [the head's word keeps the ring](drain-drops-held-streams.md).
