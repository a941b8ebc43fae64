# Bytes that were damaged on their way from a bucket were pinned

A lead of an independent tester, a model: part `last-clients`.

**How it showed.** A mock of S3 changed eight bytes of one download, under the right ETag. The command pinned those bytes.

**Cause.** The ETag was compared only with the bucket's later ETag, and never with the bytes.

**Fix.** A new download is compared with its ETag. A difference proves nothing, since encryption and other part sizes give other ETags.
So such a file is read again, and refused if the two reads differ.

**Test.** `test_damage_on_the_way_from_a_bucket_is_not_pinned`.

**Cost.** Each new file is hashed once more. Under KMS, or with parts other than 8 MiB, it is downloaded twice. A file that has passed is neither.

**Second fix.** A tester, a model, interrupted the first command: part `last-fixes-text`, script `damaged-download-is-pinned-by-the-next-try.py`.
The next one found the file in the cache, and took it for sound. Now the receipt says whether the file has passed, and any other file is checked.
So is one that an earlier release cached, once. The test is `test_damage_is_not_pinned_after_an_interrupted_command`.

[Damage that is the same in both reads](same-damage-in-both-reads.md) is still open.
