# A lowered `sessions` made a begun stream's resume a 400

A tester, a model, saw it four times in records of clients.

**Invariant.** A stream that would have run to its end can be resumed.

**Cause.** `check_choices` refuses a request with more choices than its tenant's `sessions`, since no head would ever admit it. It did so for a resume too, though a lower limit stops no running stream.

**Fix.** A resume whose event id shows that a ring began it is not held to that check. A head admits it once its tenant holds nothing else.

**Test.** `test_a_begun_stream_is_resumed_though_its_choices_now_exceed_its_tenant_s_limit`, with a gateway's core and a head. On real processes, a later tester's `lowered-sessions-make-a-resume-a-400.py` passes.

**Two siblings,** from a second tester, also a model (`lowered-cache-rows-strand-a-resume.py`). Under a lowered `cache_rows`, a resume with several prompts never ran, and its tenant got 429s while it waited.
It too now runs once its tenant holds nothing else. Under a plan's lowered `sessions` it still got the 400, and now needs only one free place. The last two tests of `tests/choices/test_cut_streams.py` show them.

**Cost.** The tenant exceeds its new limit by that one stream, as it would have without the cut. A head of 0.14.0 gives it a 429.
