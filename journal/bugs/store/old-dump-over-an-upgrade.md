# A dump from before an upgrade could not be restored in place

Found by an independent tester, a model: part `store`, script `old-dump-cannot-be-restored-after-upgrade.py`.

**Cause.** The import renames `journal`, whose index keeps the name that the dump needs. A second import would also have found
`old_journal` in its way.

**Fix.** A new leader drops that index, so databases that 0.8.0 upgraded are mended too. An import replaces `old_journal`.

**Test.** `tests/migrate/test_old_dumps.py`.

**Cost.** None.
