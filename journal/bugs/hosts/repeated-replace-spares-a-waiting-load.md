# A repeated `replace` left a waiting load on the old host

The simulator found it, at seed 75431089673 of 5f66272b.

The operator replaced h4 by h2, queued a load with `--next` that named h4, and then replaced h4 again. The command succeeded, and the load later put stages on h4,
which the operator might have switched off.

**Cause.** `replace` cancelled waiting loads only if it had a ring to move. That condition is there for a request that is resent after it has been carried out.

**Fix.** A request that has not begun before always cancels them.

**Test.** `test_a_replace_that_has_nothing_to_move_still_cancels_a_waiting_load_on_the_old_host`.
