# Two releases with equal times and sizes passed for one

**Found by** an independent tester, a model, as a lead (`outside`, lead 3). The fixer reproduced it.

**How it showed.** With fixed file times, `plan manifest` of a URL gave the pin of the release before.

**Cause.** The cache trusted any ETag, and most web servers make theirs from time and size.

**Fix.** An ETag counts only if it is a bucket's hash, or equals a hash of the bytes that arrived. Any other file is read again
and compared.

**Tried.** The first version trusted every ETag that looked like a hash. But a server may hash the time and size.

**Tests.** `test_two_releases_with_equal_times_and_sizes_do_not_pass_for_one` in `tests/weights/test_pinning.py`.

**Cost.** With no manifest, such a server sends the command two copies of a new model, and one for each later command. It was one
and none. The old bound stays as an expected failure of `test_a_url_is_read_once_until_it_changes`.
