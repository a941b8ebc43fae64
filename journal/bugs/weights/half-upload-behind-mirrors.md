# Behind two equal mirrors, a half upload was loaded

Found by an independent tester, a model: part `last-clients`, script `half-upload-passes-behind-mirrors.py`.

**How it showed.** One new shard lay beside a day-old one, on both mirrors. `load` exited 0, and the answers were those of no release.

**Cause.** A file that had two versions, if only by its ETag, was left out of the comparison of the shards' times.

**Fix.** The times that all mirrors give are kept. A shard is later than another if its earliest time follows the other's latest by the gap.

**Test.** `test_a_half_upload_is_refused_behind_equal_mirrors`, which runs the command. It fails without the fix.

**Cost.** None. Mirrors whose own ages are further apart than the shards' still hide the gap, which is the known issue of close times.
