# A rollback refused resumed streams on the very weights that it returned to

Found by an independent tester, a model, in the [final record](../../reviews/final-record.md) of 0.14.0. The manual was then changed to allow it.

**How it showed.** Generation 1 was still draining when generation 2 was rolled back to its weights. Four streams on generation 1 lost
their gateway, and got a 410 when they resumed.

**Cause.** One flag meant both "takes no new request" and "its weights were rejected", and it was set for every generation before a rollback.

**Fix.** An assignment also says if the rollback has a generation's own pin. Such a generation takes no new conversation, but resumes
and resends as in any drain. The manual has its earlier promise back.

**Tests.** `test_a_rollback_rejects_only_the_generations_with_other_weights` and `test_the_weights_that_a_rollback_returns_to_still_resume_their_streams`.

**Cost.** That generation's drain waits for cut streams, as others do. A node of 0.14.0 ignores the new field, and refuses as before.
