# `backup` copied a damaged file, and could not finish on a slow link

Both were leads from reading the code.

**How it showed.** In a test, a journal with a zeroed page or a changed entry was copied with no error. I did not
run a slow link: by the code, each piece of 4 MiB had to arrive in 6 s.

**Cause.** SQLite's backup copies pages without looking at them. The command takes 6 s without a whole message for
silence.

**Fix.** Each copy must pass `PRAGMA integrity_check`, and the journal's entries their checksums. Pieces are 64 KiB,
with 64 under way.

**Test.** The two backup tests in `tests/loader/test_weak_stores.py`.

A backup now reads each copy once more. A changed value in a key or in the ledger passes this check.

**Cost.** Not measured.
