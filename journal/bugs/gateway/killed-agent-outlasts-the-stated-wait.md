# With no ring left, requests waited 13 s against a stated 5

A fault test recorded the time. A model that went through the loosened tests traced it, and another fixed it.

**Cause.** A killed agent has 3.5 s to restart, and the loader called its ring recovering meanwhile. A gateway believed that for 10 s more.

**Fix.** The loader also says which of those rings only await an agent, with no standby. That word extends no deadline, and shortens the belief in an earlier one
to `queue_s` or `stall_s`. Drains and the spreading of held requests still count the ring as coming.

**Tests.** `test_requests_end_after_stall_s_or_queue_s_when_a_killed_agent_never_returns`. On real processes,
`test_with_no_ring_left_requests_end_in_an_error_within_the_stated_time` recorded 5.2 s.

The simulator passed 200 fresh seeds, from 473407865159.

**Cost.** With no standby and a `stall_s` under 13.5 s, an agent must now be back within `stall_s` to keep its streams. `Current` has a new field, in an unreleased wire version.
`test_a_stream_waits_for_a_stage_that_takes_longer_to_load_than_stall_s` relied on the extra time for its agent's start, so both of its times grew by 11 s.
