# A key that is used again after a week has two bills (open)

An independent tester (a model; operator's tools, `key-used-again-after-a-week.py`) found it. The same body and `Idempotency-Key` on days 0 and 8
are billed twice. A rebuilt ledger bills them once and says `complete`. The exported hour gets the gap that cannot be accepted.

**Cause.** The key has expired, so the gateway reports a first sending, but the request's id is as before. The live ledger has let the first one's
details go. A rebuilt one has both, and merges them.

**No fix was tried,** for lack of time; none is known to be impossible. A key lasts 24 hours, so the later sending is best seen as a new request.
Its id would then have to include when the key was bound. A gateway that cannot ask the store does not know that time, and an older one does not use
it, so a careless change would bill ordinary resends twice.

**Test.** `tests/usage/test_awaited_logs.py`, expected to fail.
