# One resend kept a swap silent for its whole length

Found by an independent tester, a model: part `u-gate`, script `keyed-resend-prolongs-swap.py`.

**How it showed.** A 900-token answer was resent late in a swap's drain. All other clients were refused for 52 s after the last running answer, against 4 s.

**Cause.** A draining ring took any resend, though another ring was waiting for its room. That was always so by id, and [a fix](../resends/keyed-resend-in-a-swap-gets-429.md) brought it in for own keys.

**Fix.** While no ring serves and one waits for room, a resend is taken only if it would end in time, like a new request. Otherwise it gets 410, or waits if the coming ring is of its own generation.

**Tests.** `test_a_swap_s_drain_takes_only_the_resends_that_end_in_it` and the one after it. `test_a_full_backlog_refuses_only_a_key_that_is_free` expected such a resend to be taken, and now expects 410.

**Cost.** In a swap, a resend with a large `max_tokens`, or none, gets 410, also by id, where it used to be answered.
The README lists that, and `test_the_draining_ring_takes_a_resend_past_a_full_backlog` is expected to fail with no `max_tokens`.

**The first form refused in an overlap too.** It took any waiting ring for a swap's, so resends got 410 while a third load waited and the second failed over.
Another independent tester, a model, found that (`v-mixed`, `overlap-resend-410.py`). The waiting ring's plan must now say `swap`, and so must the plans in three tests.
`test_a_long_resend_is_taken_in_an_overlap_while_a_third_load_waits_and_the_second_is_down` shows it.
