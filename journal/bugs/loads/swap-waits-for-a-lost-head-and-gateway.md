# A swap round a lost head waited three minutes for a silent gateway

A known issue, [noted by a model](swap-waits-for-streams-that-nobody-has.md) as a wait of `stall_s`. Its first test showed that the model
was down for 180 s, whatever `stall_s` was.

**Cause.** With no word from the head or from a gateway, the loader assumed that the two were still working together.

**Fix.** A stage without a lease, on any host in contact, shows that they are not. The ring then has `stall_s`, like any that does no work.

**Tests.** `test_a_silent_gateway_and_head_are_waited_for_past_stall_s_only_if_the_ring_works`, and on real processes
`test_a_swap_round_a_lost_head_waits_only_stall_s_for_a_silent_gateway`. Both failed without the fix.

**Cost.** None known.

**The rest is impossible.** A machine with the head and a busy gateway loses power, or is only cut off for 40 s. Every other node sees the
same. A swap that went ahead would end the streams of the second case, though a drain promises that they finish. With no host of the ring in
contact, answers may even be running, and those are promised 180 s.
`test_a_swap_round_a_lost_head_does_not_wait_for_a_gateway_that_was_lost_too` is expected to fail.

**Left to try.** Not waiting for a gateway that had no link to the head at the head's last report.
