# A tenant's new requests take the places of its cut streams

Tried, undone, and then fixed. Found by an independent tester, a model: part `last-clients`, script `cut-stream-loses-its-place-to-new-requests.py`.

**How it shows.** A tenant keeps its `sessions` full, and its balancer restarts. All four streams end in `overloaded`.

**Cause.** A closed connection frees its place at once. No head holds the stream then, so its resume is admitted as a new request.

**Tried.** [The head kept a cut stream's place](../../experiments/cut_streams_keep_their_places.patch) for 5 s, for that request alone.
The script then lost none of its streams. But with `sessions = 1`, a client that stopped an answer and asked again got `overloaded`.
That is plain use, so the patch was dropped. When the new request comes, the two cases look the same.

**Not tried.** Admitting a true resume beyond the limit would let a tenant exceed it at will, by cutting and resuming. Ending the new
request would lose another stream. A resume could wait at the head for the tenant's next free place, but that needs a new queue.

**Test.** `test_a_cut_stream_is_resumed_though_its_tenant_has_sent_another_request` is expected to fail.

**Fixed later,** by holding the place [from the resume](../../decisions/a-cut-stream-keeps-its-place.md) and not from the cut. That test passes. The resume
waits for the tenant's next free seat, for up to the gateway's longest silence, which is 180 s by default.

A tester, a model, then showed two holes in a reload (`waiting-resume-is-lost-in-a-drain.py`). The drain ended under a resume that waited for its seat, and the new generation's
head gave that seat to new requests. A drain now waits while a resume asks, and a head looks at what the ring's other heads owe:
`test_a_resume_that_waits_for_a_seat_keeps_its_drain_open_and_its_turn_on_the_new_generation`.
