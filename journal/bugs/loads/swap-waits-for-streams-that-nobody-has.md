# A swap round a lost head waited a minute for streams that nobody had

An independent tester, which is a model, found it (`fixes-ring`: `swap-round-a-lost-head-waits-a-minute.py`). The model was down for 66 s,
against 8 s before [the fix for blips in a drain](blip-in-a-drain-ends-resuming.md), which caused it.

**Cause.** Each of two gateways believed the dead head's last count of streams, and kept the ring for the other's. All clients had hung up.

**Fix.** A gateway tells the loader which broken rings it keeps only for others. Once all have said so for 5 s, the loader tells them, and each
calls the ring drained if it is still broken and still has no request there.

**Not chosen.** Letting the loader retire the ring on those words alone. The ring may have recovered and taken a resend meanwhile.

**Tests.** `test_a_swap_round_a_lost_head_does_not_wait_for_streams_whose_clients_have_left` on real processes,
`test_a_broken_ring_is_deserted_only_on_the_word_of_every_gateway`, `test_a_gateway_gives_up_a_deserted_ring_unless_the_word_is_stale`.

**Cost.** Such a swap is still some seconds slower than at first. If a gateway is silent too, the ring is kept for `stall_s`, since streams may
wait there.
