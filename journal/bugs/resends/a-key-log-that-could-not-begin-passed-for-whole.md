# A key log that could not begin passed for whole

An independent tester, a model, found it in the part `fixes-store`, with `unbegun-key-log-passes-for-whole.py`.

**How it showed.** A lone new gateway answered a key while its disk was full. After a later loss of the store, the resend
got another text and a second bill.

**Cause.** With no folder, `KeyLog.add` neither noted a hole nor failed. The log was later begun with the first term.

**Fix.** It fails whenever the hole cannot be noted, so the request is refused.

**Test.** `test_a_log_that_could_not_begin_takes_no_key_until_it_can`, in one process.

**Cost.** Such a gateway refuses keyed requests until it has room.
