# After a restore, `load` succeeded while a gateway that the journal lacked still answered

Found by two independent testers, both models: part `core`, script `forgotten-gateway-serves-after-load.py`, and
part `operator`, script `restore-forgets-a-gateway.py`.

**How it showed.** A gateway and the ring's host were cut off. After `recover` or a restore, `load` exited 0, and
that gateway went on answering from the old generation.

**Cause.** The fence was counted over the journal's roster, which nodes' memories did not restore.

**Fix.** Each gateway run that nodes remember, and that the journal lacks and has not seen end, puts its gateway on
the roster.

**Test.** `test_a_load_is_not_complete_while_a_gateway_that_the_journal_missed_may_use_the_old_ring`.

**Cost.** A gateway that was killed and forgotten may have to be forgotten again after a restore.
