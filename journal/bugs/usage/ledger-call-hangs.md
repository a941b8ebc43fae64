# A call to the ledger was never given up

Found by two independent testers, both models: part `operator`, script `ledger-call-never-given-up.py`, and part
`bills`, script `stalled-ledger-hangs-usage.py`.

**How it showed.** With the ledger's connection hung or its disk frozen, `usage` printed nothing and never ended,
and `status` had no problem.

**Cause.** The ledger used the plain worker, which has no time limit, and only an error raised `ledger_down`.

**Fix.** Each statement is given up after 15 s, along with every call that waits behind it. PostgreSQL's socket is
shut, so the next call connects afresh. `usage` fails with the reason, and `status` shows `ledger_down`.

**Test.** `test_a_ledger_that_does_not_answer_is_named_in_status_and_to_the_command` in
`tests/usage/test_troubled_ledger.py`, and the workers' tests in `tests/loader/test_weak_stores.py`.

A limit on whole calls would have failed a large report or a migration at every try. One statement may be that large
too, so after one is given up the next get twice as long.

**Cost.** Not measured.
