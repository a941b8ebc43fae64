# Valid keys got 401 while the keys file was being written

Found by an independent tester, a model: `fixes-text`, `keys-file-in-writing-revokes-keys.py`.

**How it showed.** A script wrote the same 40 keys again in place, a line every 0.1 s. The last tenant got 401 for 33 of
39 requests. 0.8.0 gave none.

**Cause.** The fix for [a busy keys file](busy-keys-file.md) revoked any key that seven looks lacked, though the file was
still growing.

**Fix.** A file that was overwritten in place changes nothing while it only grows and was, 0.6 s ago, shorter than
before. A renamed file is not waited for.

**What else was weighed.** Waiting for every growing file would let a script that appends put a revocation off for ever.

**Tests.** `tests/gateway/test_keys_saved_slowly.py`.

**Cost.** Removing keys in place, and then appending with no pause of 0.6 s, looks like a slow save. The revocation waits
until the file has its old length; a strict expected failure shows it. A slow save that makes the file much longer can
still lock out its last tenants, as can a writer that pauses for 0.6 s.
