# A repeated `recover` ignored its options

Found by an independent tester, a model: part `fixes-store`, script `repeated-recover-ignores-its-options.py`.

**How it showed.** After `recover --plan P --if-generation 1` and an `unload`, the same command loaded P again.

**Cause.** For an hour, any `recover` is taken for a repeat, and none of its options is compared.

**Fix.** The recovery's entry in `history` has its `--if-generation`. A repeat must give that, or one that holds now, and is refused if
it names a generation and there has been an unload since. `--gateways` and `--agents` must agree with the nodes that the loader knows.

**Tests.** `test_a_repeated_recovery_does_not_undo_an_unload_against_its_condition` and
`test_a_recovery_with_other_options_is_not_taken_for_a_repeat`.
