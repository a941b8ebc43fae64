# A failed `rollback N` made N the default

An independent tester, a model, found it (`rollouts`: `rollback-takes-an-unrelated-failed-target.py`).
After A, B, C and a failed `rollback 1`, a plain `rollback` loaded A, even after `unload 1`.

The rule that lets a failed rollback be repeated took the target of any of them. Now it holds only if that
rollback took traffic, or was to return to the standing load. Otherwise the usual rules decide. An unloaded
target is refused. The cost: in the case above `rollback` asks for a number, and does not choose B.

`test_a_failed_rollback_to_a_named_generation_does_not_make_it_the_default` and
`test_a_failed_rollback_is_not_repeated_once_its_target_is_unloaded` show it.
