# A hedged request's own prompt was billed as cached

Found by an independent tester, a model, in the part `fixes-store`, with `resend-bills-its-own-prompt-as-cached.py`.
It came with [the fix of resends' bills](resend-raised-the-bill.md).

**How it showed.** A new keyed prompt went to a gateway with a slow link to the loader, and 0.5 s later to another.
160 of its 161 tokens were billed as cached.

**Cause.** The sending that arrived first settled the count, though it reached the ring second and found the other's rows.

**Fix.** A head now [takes off a request's own rows](resend-stated-another-count.md). Where it cannot know them, the ledger
lets that sending settle whose count fits the starts of the earliest attempts.

**Tests.** `test_the_rows_of_a_hedge_that_overtook_the_first_sending_are_not_cached`, `test_every_sending_states_the_billed_count_on_a_warmer_or_colder_ring`.

**Options that were not built.** Billing the least count would let a later hedge on a cold ring raise the bill
(`test_a_colder_hedge_that_ran_second_settles_nothing`).

**A second way, fixed in 0.10.0.** A hedge overtook and ended with no token, and the head restarted before the first sending arrived.
The ledger took a first sending's count for net of its own rows. If the head was unsure, it now takes off what earlier attempts ran on
that ring: `test_the_rows_of_a_hedge_that_overtook_and_got_no_token_are_not_cached`. What 0.9.0 booked keeps its count. The first
attempt also took off the rows of a resend that a slow clock had dated too early.

**Cost.** A request's details keep each different count that its racing sendings found.
