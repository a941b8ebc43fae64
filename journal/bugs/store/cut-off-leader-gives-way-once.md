# A loader that reached no node gave the lead away only once

A known issue. An independent tester, a model, showed the case of a store error (`loader`:
`leader-never-gives-way-after-store-error.py`).

**How it showed.** A loader that reached PostgreSQL but no node took the lead again, and kept it until the cut ended. After an
error of the store it kept it even the first time.

**Cause.** One offer was allowed until a node was heard, so that loaders would not pass the lead to and fro while all nodes are
down. Any end of a term used it up.

**Fix.** It always offers again. To ask whether the other loader heard the nodes is not enough: they may return while the cut-off
one leads. Each turn is twice the last, from 10 s up to 160 s, so that a load can reach its deadline. Only another loader's claim
ends a turn.

**Tests.** Three in `tests/loader/test_store.py`, from `test_a_leader_that_hears_no_node_offers_the_lead_ever_later_until_it_has_heard_one`.
That one replaces a test which demanded the single offer.

**Cost.** While every node is down, the lead changes hands every 160 s, and each change adds an entry to the journal.
