# Streams got their 200 after 40 s, and then `overloaded`

A known issue. A model, as tester, then saw it 15 times with no fault, on a small cache (`record`, a lead). It also saw accepted prompts
wait 158 s for a first token, where 60 s is promised.

**Causes.** A prompt is judged again just before its gateway must send a status line. That judgement used only the forecast of prefill,
which knows of no wait for room and of no ring that is starved of processors. And each lost ring began a prompt's 60 s anew.

**Fix.** A prompt that still lacks room after 36 s, or that its tenant's streams still hold back, gets its 429 then. The judgement also uses
the rate at which the ring has really read. A gateway tells the next head for how long a prompt has waited on rings that were working.

**Still open.** A ring may stop at any moment after the judgement. Its prompts must then be refused by 60 s, and the
status line has gone. Refusing every prompt at 39 s would avoid that. It was not tried, since a pause of a few seconds would then lose requests that are served today.
`test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200` stays an expected failure.

**Tests.** `test_a_prompt_that_still_lacks_room_is_refused_before_its_gateway_would_send_a_200`,
`test_a_ring_that_is_slower_than_its_costs_say_refuses_before_a_200`, `test_a_lost_ring_does_not_restart_the_wait_of_a_prompt_that_has_not_started`
and `test_the_next_head_hears_how_long_a_prompt_has_waited_on_rings_that_worked`.

**Cost.** Some prompts that would have found room between 36 and 60 s get a 429. Plans whose longest wait is over 76 s are not affected.
