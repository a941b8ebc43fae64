# A connection that broke during a reload lost its stream

Found by an independent tester, a model: `clients`, `cut-stream-is-lost-in-a-reload.py`.

**How it showed.** A balancer restarted during an `overlap` reload. All eight streams resumed within a second or so, and got 410.

**Cause.** A closed connection cancels its session. The old ring was then empty, so every gateway called it drained at once.

**Fix.** For 5 s after a stream with event ids is closed part way, its head reports that, and gateways count it as a stream that runs.
The work still stops at once. A timer in the stream's own gateway was the first idea, but the client may resume at any other.
The report's `resumable` was not used, since that also holds up a swap, which would refuse the resend anyway.

**Tests.** `test_a_drain_s_only_stream_can_be_resumed_after_its_connection_broke`, on real processes, and
`test_a_cut_stream_keeps_a_draining_ring_unless_that_prolongs_an_outage`.

**Cost.** A drain whose last client leaves ends 5 s later. Nothing tells such a client from one that was cut off, so the transport's
whole 30 s would hold up ordinary reloads. A client that returns later, to a ring with no other stream, still gets the 410 of a generation that is gone.
`test_a_drain_s_only_stream_can_be_resumed_for_as_long_as_a_transport_tries` is expected to fail for that.

**Later.** `Ringserve-Copy` does tell a client that resumes from one that never will, so a drain [waits 30 s for those](../../decisions/a-cut-stream-keeps-its-place.md).
That test now sends the header, as a transport does, and passes.
