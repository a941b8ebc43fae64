# `usage --keep` could not relieve a full ledger

Found by an independent tester, a model: part `bills`, script `keep-cannot-relieve-full-ledger.py`.

**How it showed.** The command succeeded, but no details went and the ledger stayed down.

**Cause.** Details expired only after a booking that succeeded, and deleting needs room for SQLite's log too.

**Fix.** After a failed booking details expire all the same, 250 at a time, with room lent from a new file,
`ledger.reserve`.

**Test.** `test_details_expire_while_nothing_can_be_booked` in `tests/usage/test_troubled_ledger.py`.

It costs 8 MiB on the loader's disk. Another writer can take the room while it is lent.

**Since 0.11.0** this mechanism is gone: see [the ledger in the log](../../decisions/ledger-in-the-log.md).
