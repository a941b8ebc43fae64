# A broken keys file ended all rereading, and a half-saved one locked tenants out

Independent testers, which are models, found it (`clients`: `broken-keys-file-ends-rereading.py`,
`half-saved-keys-file.py`). They also saw that removing the only key revoked nothing, and read that a
certificate which met a passing read error was never tried again.

**Cause.** A `RecursionError` ended the thread. A file that is cut at a line's end is valid, and was taken at
first sight. A file with no tenant counted as broken.

**Fix.** The thread outlives any error. Keys and certificates share `files.Watch`: a file is looked at ten
times a second, taken once it has been the same for 0.6 s, and tried again if that fails. With no tenant it
revokes every key.

**Test.** `tests/gateway/test_tenants.py`. Cost: a change takes 0.6 to 0.7 s, not up to 0.5. A writer that
pauses for longer cannot be told from one that has finished.

**Later.** A tester of the fix, also a model, showed that `fetch > keys.toml` locked everyone out while the
command ran (`emptied-keys-file-locks-all-out.py`). A file that is open for writing now waits. For a gateway that
does not own it, see [bugs/gateway/keys-file-of-another-user.md](keys-file-of-another-user.md).
The tester would have a file of no bytes never count. That was not done: deleting the only key's line leaves just
such a file, and a refusal is better than a leaked key that works. So a command that fails and leaves the file empty
revokes every key.
