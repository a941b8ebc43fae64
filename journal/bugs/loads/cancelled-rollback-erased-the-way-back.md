# Cancelling a rollback erases the way back

Found by an independent tester, a model: `core`, `cancelled-rollback-loses-the-way-back.py`.

**How it showed.** After `rollback --no-wait`, and an `unload` of that generation before it served, `rollback` found no
earlier load. Naming the generation works.

**Cause.** A rollback points the default at itself, and the unload clears that.

**Open: a fix was tried and undone.** The intent kept the default that the rollback had taken, and returned to it. The
script passed, but 3 of 120 fresh seeds of the simulator failed. The two that were read broke its rule that an unloaded
rollback's weights never start again unnamed. An operator who unloads a rollback may well mean to reject them, and a
refusal is the safer reading.

**No fix keeps the promise.** One operator unloads the rollback because its hosts are slow, and another because its weights turn out to be
bad too. Both send the same requests. Starting those weights for the first breaks the promise to the second, that unloaded weights never
restart unless they are named.

**Test.** `test_a_cancelled_rollback_can_be_made_again_unless_it_named_unloaded_weights`, expected to fail.
