# Three ways in which a resumed stream lost its place

Found by a model, as tester: `record2`. Each breaks "A stream keeps its place for 30 s", which is new in 0.15.0. A plain resume got 429, and the shipped transport lost streams only in the first case.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `limited-tenants-stream-is-refused-after-a-double-loss.py` | A gateway and a ring's first host were lost together. A tenant with `sessions` lost 4 of that ring's 4 streams | Only the lost head knew of their places, and gateways set `lost_ring` only for tenants with no limits | They set it for all. A head treats such a stream as one that it had cut, so it gets the tenant's next free place |
| `waiting-duplicate-takes-a-cut-streams-place.py` | A second sending of the same key waited at the head with no token | A head kept no place for a request that had any session, even one that it could not hand over | Only a stream that can be handed over counts, or one that has itself come back. That alone did not pass the script: the resume must also keep its turn if the other begins while it waits |
| `resumed-stream-is-refused-while-no-ring-is-up.py` | New prompts had filled the gateway's backlog in a pause of the only ring | The backlog took a resume for a new request | It does not refuse one whose event id has its ring's mark |

That tester also saw two resumes get 503 `no_ring` just as their paused head woke. After `not_held` such a request had only `queue_s` to find a ring, counted from before the pause.
It now has `stall_s`, as a stream that was never cut does (`test_a_stream_that_its_paused_head_does_not_hold_waits_as_one_that_was_never_cut`). That ran only in simulation.

**Cost.** Repeats of one valid event id can wait at a gateway beyond the backlog's bound, as far as their tenant's connections and memory allow. A head of 0.14.0 still refuses a limited tenant's stream.

**Tests.** `test_a_limited_tenant_s_stream_that_lost_its_ring_with_its_gateway_waits_for_a_place`, `test_a_full_backlog_does_not_refuse_a_resumed_stream`, `test_a_stream_that_lost_another_ring_gets_its_limited_tenant_s_next_place` and
`test_another_sending_with_no_token_takes_a_cut_stream_s_place_only_if_it_resumes_it`.
