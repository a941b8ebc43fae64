# `recover` judged by the loader's own disk

Found by an independent tester, a model: `operator`, `recover-overlooks-a-surviving-copy.py` and `recover-overlooks-a-surviving-loader.py`.

**How it showed.** A holder or a third loader was in contact with the whole log, but `recover` said that nothing was loaded, and offered only to stop the model.

**Cause.** The waiting loader built its state from its own copy, and fetched the latest log only after the operator had given up the others.

**Fix.** Each store names the latest log in reach, and can read its journal into memory. The waiting loader builds its state from that, again whenever another log becomes the latest, and `recover` waits meanwhile. `status`, `history` and `--if-generation` use the same state.

Copying the later log onto the loader's disk first was rejected: in a small cluster that disk votes, and must not become whole without the holders' promises. Giving up first and checking afterwards would have made a refused `recover` change the era.

**Tests.** `tests/log/test_latest.py`, `recovers_from_the_latest_copy` in `tests/log/etcd/test_store.py`, and `test_recover_offers_the_log_of_the_only_holder_that_survives`. Both scripts pass.

**Cost.** `Fetch` has an optional stream. With etcd, or a holder of 0.14.0, the whole log is read once more.
