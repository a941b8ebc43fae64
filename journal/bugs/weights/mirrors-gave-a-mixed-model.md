# Mirrors with different releases were served as one model

Found by an independent tester, a model: part `clients`, script `mirrors-give-a-mixed-model.py`.

**How it showed.** With one of two mirrors a release behind, 6 of 30 loads served a shard of each.

**Cause.** A file passed if its two reads happened to reach one mirror.

**Fix.** A file with no hash is asked about 16 more times. If its ETag or time varies, it is asked for 16 times, and each version
that comes is read and compared. `If-Match` was suggested, but a source whose ETag differs in every answer could never pass.
Mirrors that give different bytes the same ETag and time have [their own entry](mirrors-with-one-etag.md).

**Tests.** `test_mirrors_are_one_source_only_if_they_have_one_release`.

**Cost.** 16 more requests for each such file, and one more read for each further mirror.

Every load is refused while the mirrors differ. The script asserts that some load succeeds, so it now ends as a broken harness.
