# A keys file that kept changing revoked nothing

Found by an independent tester, a model: `guards`, `busy-keys-file-revokes-nothing.py`.

**How it showed.** While a script added a tenant every 0.5 s, a removed key worked for all 20 s, with no warning.

**Cause.** The whole file had to look the same seven times in a row.

**Fix.** Each key, and each tenant's settings, settle apart: a change counts once the last seven valid readings agree on
it.

**What else was weighed or tried.** Taking a renamed file at once would miss a script that appends. Taking the newest
valid file after 1 s could take a half-saved table, and so a key without its limits.

**Tests.** `test_keys_come_and_go_while_the_file_keeps_changing` in `tests/gateway/test_guards.py`.

**Cost.** Each version that a look sees is parsed. A writer that takes over 0.6 s to save in place then locked out the
tenants that it had not yet reached, even if it never paused: see [the later fix](slowly-saved-keys-file.md).
