# A failed swap by amendment was not undone beside a drained or dead ring

An independent tester, a model, found it (`loader`: `failed-amendment-swap-not-undone.py`).

**How it showed.** Under `swap`, an amendment replaced a ring with one that could not start. Nothing answered, and nothing was
restored, if another ring was drained or dead, or if the generation before still drained.

**Cause.** Any ring in the serving state counted as one that answers, and only a complete load was looked at. With that mended, the
restored load had only the other ring, since the removed one was no longer in the plan.

**Fix.** Only a ring in service that has answered in the last 30 s counts. The restored load has the rings of the last whole plan.
A load that was never complete has no such plan, so it gets the rings that served before the amendment. A first try
restored the generation before instead, whose weights the operator had replaced.

**Tests.** `test_a_swap_by_amendment_is_undone_beside_a_ring_that_takes_no_request`, and the one after it.

**Cost.** Beside a dead ring the outage lasts 30 s, since that ring may only be paused.
