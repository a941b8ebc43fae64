# A repeated `recover` ignored its options

Found by an independent tester, a model: part `fixes-store`, script `repeated-recover-ignores-its-options.py`.

**How it showed.** After `recover --plan P --if-generation 1` and an `unload`, the same command loaded P again.

**Cause.** For an hour, any `recover` is taken for a repeat, and none of its options is compared.

**Fix, in part.** One that names a generation is refused if there has been an unload since. Otherwise another number, or other
`--gateways`, still get a report of success. That is an expected failure in `tests/cli/test_recover.py`.

**Test.** `test_a_repeated_recovery_does_not_undo_an_unload_against_its_condition`.
