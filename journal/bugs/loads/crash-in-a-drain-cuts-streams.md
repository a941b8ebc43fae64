# An agent's crash in a drain cut its streams

An independent tester, which is a model, found it (`ring`: `crash-in-a-drain-cuts-streams.py`). The new plan left the host out, and the old ring was retired 8.5 s after the crash, though
its orphans still had their caches.

**Cause.** A link that closed with no word of a successor was taken for a final stop, and a crash can send no word.

**Fix.** The word is turned round: an agent that stops its stages says so. Any other that closes its link has as long as its orphans live.

**Wrong at first.** Every crash got that minute, so a load that was to mend an outage waited for it too
(`test_a_load_that_mends_an_outage_does_not_wait_for_an_older_drain`). While no ring answered, a crash from before the drain was then not waited for.

**Later.** That exception lost a swap's streams, though a swap is said to wait for its longest answer, and did wait for a hung host.
It now holds only for an `overlap` load that lacks room. On real processes, `test_a_swap_waits_for_the_streams_of_an_agent_that_has_just_crashed`
got a 410 without this. The swap case of `test_a_ring_that_has_lost_a_host_for_good_is_not_drained` demanded that loss, so it now stops
its agent. `test_a_swap_waits_for_an_agent_that_crashed_just_before_its_drain` keeps its limit of a second for a crash with no stream waiting.

**Still open.** That `overlap` load must cut the streams, or keep all clients waiting for an agent that may never return. It cuts them
(`test_an_overlap_with_no_room_waits_for_an_agent_that_crashed_just_before_its_drain`).

**Tests.** `test_a_drain_waits_for_a_crashed_agent_while_its_stages_keep_their_caches`, and on real processes
`test_another_gateway_can_still_resume_a_stream_of_the_draining_ring`.

**Cost.** If the agent never returns, the drain lasts up to a minute longer, and so does a swap's outage.
So the tester's `swap-round-a-lost-head-waits-a-minute.py --crash`, whose agent never returns, now reports a bug: 64 s, against 13 s on 0.9.0.
Until the minute is over, no node can tell that agent from one that returns, and a drain promises its streams. `drain_s` bounds the wait.
