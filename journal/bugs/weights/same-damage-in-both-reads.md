# Damage that is the same in both reads is pinned

Still open. Noticed while fixing [damage on the way from a bucket](damage-on-the-way-from-a-bucket.md).

**How it shows.** A mock of S3 sends the same damaged bytes each time, under the sound file's ETag, as a proxy's cache might. They are pinned.

**Cause.** Under KMS, or with other part sizes, a sound file also differs from its ETag and reads alike twice. Refusing it would refuse those buckets.

**Not tried.** The headers on encryption, and the size of the first part, could show that an ETag must be the bytes' hash.

**Test.** `test_damage_that_is_the_same_in_both_reads_is_not_pinned` is expected to fail.
