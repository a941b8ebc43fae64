# `replace` cut the answer of a gateway that was cut off from the loader

**Found by** an independent tester, which is a model: `health`, `replace-cuts-unheard-gateway.py`.

**How it showed.** `replace` of a live head ended after 181 s, and a long answer stopped with it.

**Cause.** [The deadline](../loads/drain-cuts-unheard-gateway.md) was lifted only for a head that said it had closed, and an
outgoing placement's head never says so.

**Fix.** It need not: once it has heard of the handover it starts no answer for anyone. So the loader lifts the deadline
when the head's host has that assignment, and only then believes a report of no sessions.

**Test.** `test_a_replaced_head_finishes_a_silent_gateway_s_answers_however_long_they_are`. The stale report was found by
reading, and has no test.

**Cost.** Such a `replace` lasts as long as its longest answer.
