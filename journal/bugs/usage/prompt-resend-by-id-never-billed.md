# A prompt resend by id was never billed, once other details had expired

An independent tester, which is a model, found it (`bills`, `resend-by-id-never-billed.py`). It was a regression of
[an earlier fix](interrupted-resend-billed-twice.md).

**How it showed.** A client left a stream before its first token, or its gateway died for good, and it resent by id at once. Nothing
was billed, and the report had a gap.

**Cause.** An id has no date, so its first sending may always have expired. Earlier work with no token was not trusted, since it might be
of another resend whose gateway had died without saying so.

**Fix.** A gateway knows of a resend by id before it opens a session, and now says so then, in its own record and to the head. So work from
before every known resend is presumed to be the first sending's. If a word that calls it a resend comes later, the count is taken back.
That also ends a known issue: the rows of a late resend that got no token counted twice.

**Tests.** `test_a_resend_of_a_recent_request_is_billed_once_and_is_no_gap` and `test_a_resend_is_booked_as_one_before_its_head_can_run_a_row`.
Two cases of the earlier fix's test had gateways that ran a resend and never said so, which this release's cannot for an id. They were replaced by
gateways that told only the head, or an older head. The two old cases still show what an older gateway does, and are now expected to fail:
the earlier rule made a gap of them, and this one bills the next resend again. I chose that over losing bills in plain use.

**Cost.** One more message and log entry for each resend. A resend that every head refuses is now booked too, so a late one is a gap.
A gateway that has not been upgraded says nothing early, so its interrupted late resend can still count again. Speed was not measured.

**Later.** A reviewer, a model, showed that a resend by own key was billed again on any gateway, since the store is asked only at the first token. That was on the
gateway's core and the ledger, not on processes. But a key has a date, and its first sending had begun by then. So a resend's word now says if its time is a key's, in
one more optional field, and no later work is presumed to be the first sending's. `test_an_interrupted_resend_by_key_is_no_first_sending` shows it.

**Listed as open by mistake.** The rows of a late resend by key that gets no token were thought to count twice. But a key is [looked up](../resends/unanswered-key-gets-410.md)
before the first row, so the gateway does say early what it is. The test was expected to fail only because its rig called the key free. It now answers
the look truly, and passes with no change to the gateway. On the ledger, that word with rows and no token gave a gap and no second count, in either order.
