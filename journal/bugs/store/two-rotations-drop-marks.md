# After two rotations, marks counted neither for a store nor against it

Found by an independent tester, a model: part `guards`, scripts `two-rotations-hide-an-old-store.py` and
`two-rotations-stop-a-takeover.py`.

**How it showed.** An old store passed, and resends were answered and billed twice. A sound one waited for a lost host.

**Cause.** The loader dropped every mark that it could not verify.

**Fix.** Such a mark is its node's vote. One that is in the store's history counts towards the majority. The loader halts if half
of the known nodes show one that is not, or any node does while the store is known to be a copy.

**Rejected.** Keeping old public keys. The second rotation is meant to end all trust in a leaked one.

**Tests.** `test_marks_of_a_dropped_key_still_show_an_old_store`, and the one after it.

**Cost.** Half of the nodes can halt a new leader with forged marks. They could already keep it waiting.
