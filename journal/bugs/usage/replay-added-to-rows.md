# A replay on a colder ring added the cached prompt to `rows`

Found by two independent testers, both models, in the parts `bills` and `record`, each with a `replay-adds-to-rows.py`.

**How it showed.** A stream with 1,600 cached tokens moved to another ring. It had 1,900 rows, where the manual's
formula gives 300.

**Cause.** The replay was the request's first run of those positions, so it had the credit.

**Fix.** See [the resend's bill](resend-raised-the-bill.md), whose rule and cost it shares.

**Test.** `test_a_retry_changes_nothing_but_repeated_rows`.
