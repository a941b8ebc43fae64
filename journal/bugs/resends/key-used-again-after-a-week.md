# A key that is used again after a week has two bills (open, but it now has a gap)

An independent tester (a model; operator's tools, `key-used-again-after-a-week.py`) found it. The same body and `Idempotency-Key` on days 0 and 8
are billed twice. A rebuilt ledger bills them once and says `complete`. The exported hour gets the gap that cannot be accepted.

**Cause.** The key has expired, so the gateway reports a first sending, but the request's id is as before. The live ledger has let the first one's
details go. A rebuilt one has both, and merges them.

**Which bill is right.** A key is promised for 24 hours (R13), and what was shown must stay (U8, U14). So the later sending is a new request, and the live bill is right.

**The attempt that failed** is `experiments/reused_keys_split.patch`, against 9f1811b. In every ledger, a sending that its gateway calls no resend, and that
began over 24 hours after the request did, begins a new count.

- It passed the tester's script (104 rows, 100 tokens and 2 answers, before and after), this bug's test, and 150 of 151 tests of accounting, expiry,
  left-out resends, booking, rebuilding and exports, on SQLite. The rest of `tests/usage` was not run on it.
- It failed `test_a_request_that_keeps_being_resent_outlives_the_retention_and_stays_small`: repeats were no longer set aside.
- It failed three of its own tests, which are in the patch. A resend by completion id on day 2 through an older gateway, which calls nothing a resend, was
  billed twice with no fault, against U6. A resend of the first answer added tokens to the second, since both have one id. A second sending that
  got no token still had two bills and no gap.
- By reading, it also changes the details' format, and a rebuilt ledger would split what an earlier release had merged and exported between days 1 and 7.

A whole fix needs the binding's time in the request's id, which changes the wire. A gateway that cannot ask the store does not know that time.

**What was kept** changes no count. A rebuilt or restored ledger has a gap if a sending from before the loss, which its gateway calls no resend, began over
24 hours after the request's first fact (`Booking._doubt_reused_key`). The total is then a lower bound, and says so. The tester's script now stops at its wait for a
complete report; a copy that reads the report shows the gap. Its control passes. The first version asked for a token, and missed a sending that was cancelled before one.

**Cost.** No log says whether the earlier ledger still had the details. So the gap also comes where it had merged the two, as on day 2, and
for a resend over a day late through an older gateway. One `--accept` for each such day and generation ends it, and the export is then repeated.

It can also come with no key at all, where a log had been over a day late and a rebuild books it first. An independent tester, a model, found that
(`w-last`, `late-log-is-a-reused-key.py`). The ledger keeps a request's date, but not its arrival. The rule stays, since a needless gap is better than a wrong `complete`.
`test_a_log_that_came_two_days_late_is_no_reused_key` is expected to fail.

**Not covered,** by reading: if the later sending's log comes first, and resends then bridge the time back to the first in steps of under a day, there may be no gap.

**Tests.** `tests/usage/test_reused_keys.py` has the gap, in every order of four logs. The bill itself is in `tests/usage/test_awaited_logs.py`, expected to fail.
