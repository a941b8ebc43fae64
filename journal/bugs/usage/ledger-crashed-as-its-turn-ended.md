# The ledger's process crashed as its loader's turn ended

A tester, which is a model, saw it once ([record](../../reviews/finds-of-0.15.0/record/FINDS.md)).

**How it showed.** `_show_life` raised `LinkError`, and the process ended. The loader starts another after a second, and no usage is lost.

**Cause.** The turn's end cancelled the service and ended its view of the loader in one step. A task group passes a cancellation on one turn of the event loop later,
so a task that was already due asked the ended view, and its error left the group.

**Fix.** The view ends once the service has stopped. It costs nothing.

**Test.** `test_a_turn_that_ends_as_the_ledger_shows_life_ends_no_process`, of whose six timings two failed.
