# A drain dropped the streams that a head held for a dead gateway

An independent tester, which is a model, found it (`clients`: `drain-drops-held-streams.py`). The only gateway was killed, and a resume 8 s later got 410.

**Cause.** Only gateways read the head's `resumable`. The loader asked only whether sessions still ran.

**Fix.** Where no gateway can vouch for a ring, the loader keeps it while its head holds a stream whose end no gateway has confirmed. The same
goes for the placement that a `replace` leaves, and for a swap's last ring, which did not wait for a silent gateway at all.

**Tried first.** To have a swap wait `stall_s` for any silent gateway that had requests. That brought
[an older bug](swap-waits-beside-a-dead-ring.md) back. The head's word keeps only a ring that owes that gateway something.

**Tests.** `test_a_drain_keeps_the_finished_streams_of_its_only_gateway_for_their_resumes`,
`test_a_drain_keeps_the_streams_that_its_only_gateway_left_when_it_stopped`,
`test_a_swap_waits_for_a_silent_gateway_just_while_the_head_holds_its_streams`.

**Cost.** Such a drain, or swap, takes up to 30 s longer.

**Later.** A swap still cut the finished streams of a gateway that was silent for over 30 s, and at once those without event ids, which no
head holds. The head now notes every answer's end that a gateway has not confirmed. It asks for the ring until `stall_s` after that gateway's
last word, unless the link closes or the answer is resumed elsewhere. So a swap can last that long after a busy gateway loses power, even if it is forgotten.
`test_a_ring_is_needed_for_as_long_as_a_silent_gateway_waits_for_an_answer_s_end` failed without this, and so did, on real processes,
`test_a_swap_waits_for_a_silent_gateway_that_has_yet_to_read_an_answer_s_end`. They replace an expected failure whose scene had no head to ask.
In a real cut, with answers that ended 20 s into it, 0.9.0 retired the ring after about 50 s, and this after just over 60 s.

**Still open.** A swap's last drain refuses a resend that could prolong it (`test_a_swap_s_last_drain_takes_a_resend_of_any_length`).
Taking it was [the worse bug](resend-prolongs-a-swap.md).
