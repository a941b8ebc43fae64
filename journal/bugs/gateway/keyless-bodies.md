# Callers with no key filled a gateway's memory

Found by an independent tester, a model: `guards`, `keyless-bodies-get-tenants-refused.py`.

**How it showed.** Unfinished uploads to `/health` held 410 MiB, and a tenant whose head came in two reads got 429.

**Cause.** The open paths read any body, and charged it to the share that all unfinished heads use.

**Fix.** A request with a body needs a key on every path. Requests that have shown no key have their own budget of 32
MiB, and the first 8 KiB of each connection's unfinished head are never refused.

**What else was weighed or tried.** Refusing bodies alone would leave the same harm to a flood of unfinished heads.

**Tests.** `test_no_body_is_read_without_a_key` and the test after it, in `tests/gateway/test_guards.py`.

**Cost.** While strangers fill their budget, a head over 8 KiB that comes in pieces is refused, and so is a keyless
probe whose head is over 1 KiB.
