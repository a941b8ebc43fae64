# A resend of a completed request raised its bill

Found by an independent tester, a model, in the part `bills`, with `resend-changes-the-bill.py`.

**How it showed.** A request with 1,600 of 1,601 tokens cached had 8 rows. After an eviction and a resend, it had none
cached and 1,608 rows.

**Cause.** The ledger billed the least cached count of all sendings, so that a resend could not find its own rows
cached. It also credited any position that no attempt had run before.

**Fix.** The first sending that got a token settles the count, for each prompt. Any run of a position in that count is a
repeat. Deliveries of earlier releases settle nothing and keep the old rule, so their periods read as before, also in a
ledger that is rebuilt from logs.

**Tests.** `test_a_retry_changes_nothing_but_repeated_rows`, `test_a_resend_after_an_eviction_keeps_its_bill`. The
simulator now checks the formula for every completed request.

**What failed.** The first fix ordered sendings by their arrival alone. `soak.py` then billed a resend's count in 3 of
2,907 requests: a gateway whose own clock is wrong knows the loader's only to about 0.1 s, so a quick resend elsewhere
seemed to come first. Now a delivery says whether its gateway knew of an earlier sending or answer. Only equals are
ordered by time, and within a second the one that found less wins.

**Options that were not built.** Taking every position below the cached count for a repeat is wrong for a prefill that
was preempted and then skipped ahead, so the ledger counts the positions that nobody ran. One count for the whole
request cannot say which of several prompts was cached. Reading the count off the attempts' starts fails once repeated
attempts have been stored apart.

**Cost.** Ledger format 8, and about 35 bytes more in a request's details. A resend's response still states what that
sending found, since no gateway knows the settled count.
