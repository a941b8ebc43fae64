# A `check` beside a `load` made it serve another source's model

Found by an independent tester, a model: part `clients`, script `check-beside-load-swaps-the-model.py`.

**How it showed.** Two commands had one S3 URL and two endpoints. The load exited 0 with the other's template or weights.

**Cause.** They share a folder in the cache, and its lock ended before the pin began.

**Fix.** The lock lasts until the model is pinned, also in `reference`. Hosts check what the loader later passes on from there.
Putting endpoint and query in the folder's name would have made each newly signed URL a new download.

**Test.** `test_no_other_command_can_rewrite_a_download_before_it_is_pinned`.

**Cost.** The second command also waits for the first one's hashing.
