# On PostgreSQL, a loader that no node could reach kept its turn

A model found it, as tester of 0.14.0.

**How it showed.** A cut-off standby claimed the turn, and the sound loader stood by. Keys got 503, and `unload` hung.

**Cause.** It sent heartbeats while it awaited its holders, but offered the lead only once it led.

**Fix.** One watcher runs through every phase. See [giving way](../../decisions/giving-way.md).

**Tests.** `test_a_loader_that_cannot_do_the_work_gives_way[no node]`.
