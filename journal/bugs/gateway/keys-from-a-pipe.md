# Keys that came from a pipe were revoked 0.7 s after the start

Found by an independent tester, a model: part `gateway`, script `keys-from-a-pipe-are-revoked.py`.

**How it showed.** With `--api-keys <(command)`, every request got 401.

**Cause.** The drained pipe read as an empty file, which had just begun to revoke every key.

**Fix.** Only a regular file is read again.

**Test.** `test_keys_from_a_pipe_are_read_once_and_kept`.

**Cost.** None.
