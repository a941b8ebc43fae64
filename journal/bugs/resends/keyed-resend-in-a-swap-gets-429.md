# A resend by key got 429 in a swap

A lead of an independent tester, a model, who saw it twice on processes.

**How it showed.** In a swap with a full backlog, a resend of a retired generation's answer got 429, and not the promised 410. With room in the backlog, a resend
of the draining generation's answer waited for the new weights and then got 410, though the same resend by id was answered.

**Cause.** A key was looked up only once some ring would take the request as a new one.

**Fix.** It is also looked up before the request joins the backlog. A key that is free is looked up again when a ring comes, since another gateway may have bound it meanwhile.
With no generation at all, or for a model name that is no longer served, the refusal still comes first: 503 or 404, which names the real obstacle.

**Tests.** `test_a_full_backlog_refuses_only_a_key_that_is_free` and the one after it. On processes the resend got 429 before the fix and 410 after it, and a free key 429 in both.

**Cost.** One more commit for a request with its own key that finds no ring, and its 429 comes after that commit. If the store is down as well, it gets 503 `store_unavailable`
after `queue_s`, where it used to wait for its ring first.
