# A stream whose connection broke was decoded again

A lead of a model, as tester: `fix-speed`. With stages of one slow layer and two generations under faults, streams paused for up to 41 s.

**Trace.** We guessed at the scheduler, and logged each begun answer that a head left silent for 4 s. In the second scene there was none, yet a client saw 29 s.
The script also drops a connection now and then, and resumes it with no copy. The longest pauses followed such drops, and grew with the tokens so far: 93 tokens took 29 s, and 60 took 15 s.
So the faults and the generations were not the cause. The manual stated this, but the README's known issue did not.

**Cause.** A head forgot a stream's transcript as soon as its gateway cancelled it.

**Fix.** It keeps that for 30 s, and sends it with `not_held`, in the optional `Ended.transcript`. The gateway uses it as it would [a client's copy](../../decisions/a-copy-at-the-client.md):
the resume is admitted with its prompt alone, and skips ahead at its first token. Handing it over as a replay was not chosen, since that would pass a tenant's limits.

`prefill-under-faults.py 3 60 16 400000 load,agentpause,stage,stall` had a longest pause of 28.7 s, and now of 3.6 s, with no wrong answer. That is one run each.

**Cost.** Stopped answers take some of a head's 64 MiB for transcripts, and are the first to make room. A gateway holds up to 1 MiB for a resume that has yet to start.

**Still open.** Heads keep no transcript with log probabilities. And if a head is lost with the gateway, only the client can have the tokens.

**Tests.** `test_a_stream_whose_connection_broke_goes_on_from_its_head_s_copy`, `test_a_head_s_copy_gets_no_request_past_its_tenant_s_limit` and
`test_a_cut_stream_s_transcript_stays_for_a_while_and_is_sent_only_so_often`.
