# A key removed in place worked while lines were appended

Found by the model that wrote [the fix that caused it](slowly-saved-keys-file.md).

**How it showed.** A file of 40 keys was cut to one in place, and a script went on appending tenants. The 39 stayed
valid.

**Cause.** An overwritten file was waited for until it had its old length, whatever the new lines said.

**Fix.** It is waited for only while keys that are in force keep coming back. That also covers a slow save that makes
the file longer.

**Tests.** `tests/gateway/test_keys_saved_slowly.py`.

**Impossible to fix further.** A writer that empties the file, writes half and pauses has made the same calls as one that has
revoked the other half and keeps its descriptor, which [a tester has done](keys-file-held-open.md) after a rename. The
second must be obeyed within a second. So the first is too, and a 401 until the writer goes on is better than a revoked
key that works. `test_a_writer_that_pauses_in_the_keys_file_locks_no_tenant_out` stays an expected failure.

**Cost.** A slow save that writes only new keys for 0.6 s now counts as such a pause.
