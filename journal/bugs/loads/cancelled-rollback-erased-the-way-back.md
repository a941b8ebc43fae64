# Cancelling a rollback erased the way back

Found by an independent tester, a model: `core`, `cancelled-rollback-loses-the-way-back.py`.

**How it showed.** After `rollback --no-wait` and an `unload` of that generation before it served, `rollback` found no
earlier load.

**Cause.** A rollback points the default at itself, and the unload cleared that.

**Fix.** The intent keeps the default that the rollback took, in an optional field, and returns to it.

**What else was weighed or tried.** The tester suggested returning to whatever the rollback had loaded. That would make
unloaded weights the default, if the operator had named them.

**Tests.** `test_a_cancelled_rollback_can_be_made_again_unless_it_named_unloaded_weights`.

**Cost.** One more field in the journal.
