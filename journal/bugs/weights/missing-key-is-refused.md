# A bucket that answers 403 for missing keys failed a load

**Found by** an independent tester, a model (`fixes-loads`: a lead, by reading).

**How it showed.** Against a mock of such a bucket, the command failed at the manifest that was not there.

**Cause.** Each optional file is asked for by name, and only 404 meant that it was absent.

**Fix.** After a bucket's refusal, its list decides. Taking every 403 for absence would drop a forbidden template in silence.

**Tests.** `test_a_buckets_403_means_missing_only_for_an_unlisted_file` in `tests/weights/test_pinning.py`.

**Cost.** One list for each refusal. A bucket that also refuses lists needs a manifest.
