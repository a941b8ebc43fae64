# On an overloaded ring, a cut stream was refused when it resumed

Found by an independent tester, a model: `cut-stream-is-shed-on-a-busy-ring.py`.

**Invariant.** For 30 s after its connection closes, a begun stream is not refused for load, and its tenant's limits still hold.

**How it showed.** 12 of 12 streams got 429 when resumed 0.5 s after the cut.

**Cause.** A closed connection cancels the session, so the resume looked like a new conversation, which is shed first.

**Fix.** The head keeps the request's id, and the gateway sends the resume to that ring. [The decision](../../decisions/a-cut-stream-keeps-its-place.md) has the options.

**Test.** `test_a_busy_ring_takes_a_cut_stream_back_for_a_stated_time`. The script passes.

**Cost.** About 150 bytes for each stream that was cut in the last 30 s, and two optional fields between gateway and head.

**A hole in that fix.** A tester, a model, showed that a stream kept no place once its transcript had passed 1 MiB (`long-stream-with-logprobs-keeps-no-place.py`).
The place no longer depends on the transcript: `test_a_stream_that_has_outgrown_its_transcript_keeps_its_place_too`.
