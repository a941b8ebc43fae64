# A store that was only moved refused an older release's exports

Found by an independent tester, a model: part `bills`, script `chmod-reopens-an-older-releases-exports.py`.

**How it showed.** After an upgrade and a `chmod -R` of the loader's folder, a period that had been exported was incomplete: "the ledger was lost".

**Cause.** The fix for restored dumps made any copy count as a restart of the ledger, and a restart puts every period with no digest in doubt.

**Fix.** A copy still has each period that it had closed. So it doubts them only if it did before, or once the journal or a gateway
shows that an export with no digest came after it.

**Test.** `test_a_copied_store_doubts_exports_with_no_digest_only_if_it_may_lack_one`. The fix costs nothing.
