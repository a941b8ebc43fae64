# A key that was never answered got 410

A known limit, reproduced by an independent tester, a model: part `record`, script `k31-unanswered-key-gets-410.py`.

**How it showed.** A keyed request got 503 `store_unavailable` while the loader was paused. After a reload its retry
got 410.

**Cause.** The loader woke, and bound the key of a request that its gateway had already refused.

**Fix.** A key is now looked up before its request runs, for the sake of resends' bills, and a look binds nothing.
So a request that finds no store leaves its key free. A key is still bound just before the first token leaves; if
the store stops in between, or that load ends then, the retry gets 410, as any resend to a load that has gone does.

**Test.** `test_a_key_that_was_never_answered_is_free_after_a_reload`.

**Cost.** One more commit for each request with its own key.

**The rest.** Another tester, a model (part `t-record`, `refused-key-gets-410.py`), showed that remainder by pausing PostgreSQL's replica. The gateway cannot
simply withdraw the binding: another may have answered under it meanwhile, and a second answer is worse than a refusal.
Three designs were worked through, and at first none was built. A loader that drops a late `Bind` does not help once the commit has begun, which is the case shown. One that deletes
a slow commit's keys before it answers races with its successor, which may have handed them out. A withdrawal by the gateway needs the store and every node's log to record each
reading and the withdrawal itself, or a lost store brings the old binding back. Each risks two answers in order to spare one refusal.

The third is safe with two more rules, and is now built. The store lists the questions that were given a binding, and a
binding that all of them withdrew ends only once its generation is retired. So one that a lost store brings back can only
refuse, and the logs need no record of it. A key that returns from a log is never freed. A gateway that dies before it
withdraws still leaves a 410, since nobody can know that it sent no token. The tests are
`test_a_key_that_was_bound_only_after_its_refusal_is_free_after_a_reload` and
`test_a_key_that_was_bound_and_never_answered_is_free_after_a_reload`. Each resend now rewrites its key's row.
