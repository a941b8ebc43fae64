# A token of spaces opened the control API

Found by an independent tester, a model: `guards`, `blanked-token-opens-the-control-api.py`.

**How it showed.** With the admin's token overwritten by spaces, `unload` with an empty bearer token succeeded.

**Cause.** The length was checked before the token was stripped.

**Fix.** A token is stripped once, as it is read, and then checked. No error about the file quotes a value, since swapped fields had put a token in the log.

**Tests.** `tests/monitor/test_api_guards.py`.

**Cost.** None.
