# After a lost journal, the loader loaded weights that had been rolled back

**Found by** an independent tester, a model (`v-loader`: `rejected-after-lost-journal.py`).

**How it showed.** An amendment under `swap` had stopped the only ring, a rollback failed, and the journal was lost. The loader then
restored the rejected generation.

**Cause.** [An earlier fix](lost-journal-forgets-the-way-back.md) undid an amendment from what gateways remember, but only the
journal knew of the rejection.

**Fix.** That fix is undone.

**Test.** `test_rejected_weights_are_not_restored_after_a_lost_journal` in `tests/loader/test_ways_back.py` failed without it.

**Cost.** The earlier bug is open again.
