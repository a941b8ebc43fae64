# `promote` was confirmed though only one server had it

Found by an independent tester, a model: part `operator`, script `promote-is-confirmed-by-one-server.py`.

**Cause.** The journal does not wait for a hung asynchronous replica, so that unloads go on. Only loads were refused on such a server.

**Fix.** So are `promote`, a change of share, `drain`, `undrain` and `forget`. `abort` is an unload. A `forget` still works while the
loader awaits marks or is halted, since no stage could move otherwise.

**Test.** `test_while_a_replica_lags_no_change_but_an_unload_or_a_move_is_confirmed`.

**Cost.** Those commands need the replica to be named in `synchronous_standby_names`, as loads do.
