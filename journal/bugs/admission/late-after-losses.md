# First tokens stay late after losses near capacity

It is a known issue (K38), first seen in [simulation](../../decisions/overloads-end.md). It has not gone, and no fix was tried.

A simulated ring was on time at 8 requests a second. After two losses of 10 s, about a third of its first tokens were still late 200 s later.
At 7.5 a second that lasted 160 s, and at 7 or fewer under 40 s. No rate had a refusal after 40 s.
It does not always happen: with the same losses ordered otherwise against the head's ticks, the ring recovered.

**Likely cause.** The queue that the losses leave is within its limit, so only spare capacity shortens it.

**Test.** `test_first_tokens_are_on_time_two_minutes_after_losses_near_capacity` is expected to fail. It shows neither lasting refusals nor a shortage of CPU (K14).
