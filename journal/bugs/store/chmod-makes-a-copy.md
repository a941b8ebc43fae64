# A `chmod -R` makes the store a copy

Found by an independent tester, a model: part `fixes-store`, script `chmod-of-the-store-blocks-a-takeover.py`. It is open.

**How it shows.** The next loader waits for every node's mark, so a dead host blocks its own takeover.

**Cause.** The [sign of a copy](copies-pass-as-restarts.md) is the lock file's change time, which `chmod` moves too.

**Test.** `test_a_chmod_does_not_make_the_store_a_copy`, an expected failure. It shows the false sign, not the blocked takeover.
