# After `check`, a `load` during an upload served half of each release

**Found by** an independent tester, a model (`fixes-loads`: `upload-during-load-after-check.py`).

**How it showed.** A shard was replaced after `load` had begun. It exited 0, and no answer was either release's.

**Cause.** A download tried again whenever all the changed files had come from the cache, even if it had seen one change itself.

**Fix.** It tries again only for files that were wholly cached, and of which the source said the same at both looks.

**Tests.** `test_an_upload_that_begins_while_a_cached_model_is_read_is_refused` in `tests/weights/test_pinning.py`.

**Cost.** An outdated cache of mirrors that disagree on times can cost one refused command. A change that keeps ETag, time and size
still looks like an outdated cache, and so like a source that [sits half uploaded](half-old-half-new.md).
