# One tiny prompt of another head slowed every stream for 10 s

Found by a model, as tester: `fix-ring-loads`, `move-of-the-first-host-slows-every-stream.py`. It came from [this fix](new-first-host-starves-new-prompts.md), and was never released.

During a `replace` of the first host, one short request a second took a stream on an idle ring from 41 to 5 tokens a second.

**Invariant.** Decode gives up spare time for another head's prefill only while that prefill needs it.

**Cause.** A heartbeat said whether such prefill had come in the last 10 s, and any at all took all spare time from decode.

**Fix.** A heartbeat says whether some waits or runs right now. The head averages that over a second, and decode leaves 1.6 times that share.
Prefill that decode holds up is present for longer, so it gets more room until it passes. Hosts keep no timer.
We first meant to report the rows that were read. But starved prefill reads few rows, and would have asked for little.

The stream now gets 72 to 74 tokens a second, for 75 before the move. In the first bug's script, 103 of 103 chats are good.

**Test.** `test_one_short_prompt_of_another_head_slows_no_stream_for_long`.

**Cost.** After a lull, another head's prompt may be held up for two or three heartbeats, which is under a second.
