# A dump that was restored under a running loader left keys with two answers

Found by two independent testers, models: part `t-loader`, script `dump-restored-under-loaders-breaks-keys.py`, and
part `t-operator`, script `loader-leads-during-pg-restore.py`.

**How it showed.** The restore could not make the primary key of `keys`. From then on a key that raced through two
gateways in a reload got two answers, and `status` showed nothing.

**Cause.** A dump makes its indexes last. Gateways gave their keys back before that, and `ON CONFLICT DO NOTHING`, which
names no column, also works with no index: it then lets every binding in.

**Fix.** The statement names its column, so it fails without the index, as do the ledger's two that were like it. A
loader that opens `keys` without its primary key, or with its small tables still empty, reports `keys_down` and
tries again. It makes no index itself, since the restore would then fail on its own.

**Test.** `test_a_dump_that_is_half_restored_takes_no_key` in `tests/loader/test_keys.py`.

**Cost.** A store that already lacks the index refuses keys until the operator runs the runbook's two statements.
