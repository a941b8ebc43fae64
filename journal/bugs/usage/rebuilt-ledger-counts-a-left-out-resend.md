# A rebuilt ledger refused a period that had left a late resend out

An independent tester, which is a model, found it (`bills`, `late-resend-reopens-exported-periods.py --ledger-lost`).

**How it showed.** A resend came after its details had expired, its gap was accepted, and its hour was exported. After a
loss of the ledger the same command gave a gap that cannot be accepted. No bill was wrong.

**Cause.** The new ledger had the first sending, so it counted the resend's rows as repeated. What had expired is in no log.

**What failed.** The first attempt noted each such resend, and had a rebuilt ledger drop its facts. But a resend is also
left out while its first sending's log is away, and is counted once that comes. Such a request fell from 10 rows to 4.

**Fix.** A note moves facts, and drops none. It says from when a request was left out, and when it began to count again.
A rebuilt ledger counts those facts at that later time, or else when it finds the note. So a wrong or missing note can get a
period refused by its digest, and cannot change a total. The notes also give the accepted gap again, so JSON has the same bytes.

**Tests.** `tests/usage/test_left_out.py`, with random resends and rebuilds. On real processes the export kept its bytes
after a loss of the ledger, a loss of the loader's disk, and a restore. The tester's own script was not run again.

**What remains.** A report by request gave the resend a line with its own date, which a rebuilt ledger knows to be a later
sending. It is still refused, as it is anyway once details expire. So is a period whose resends an earlier release left
out, or one before the last 1,000. Both have a test in `tests/usage/test_known_issues.py` that is expected to fail. No fix was tried: the line's
result is that of the resend alone, which the details drop once the first sending implies it, and no total is wrong.

**Cost.** The ledger's format is 5. The notes add up to about 100 KB to the assignments of gateways and eight hosts. Speed was not measured.
