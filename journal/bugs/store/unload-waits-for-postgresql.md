# `unload` waited while PostgreSQL was down or full

A model listed it, from the history of 0.14.0.

**How it showed.** No loader answered, against the promise that `unload` always succeeds. The manual had been changed to say so.

**Cause.** Only a loader with a turn took unloads, and turns are kept in the database.

**Fix.** Once its tries for a turn have failed for 3 s, the first loader by name answers `status` and `unload`, as with etcd. See [giving way](../../decisions/giving-way.md).

**Tests.** `test_unload_needs_no_postgresql_and_a_later_leader_has_it`.

**Cost.** `status` then has only what the journal's snapshot and the nodes know. A hung server is given up after 15 s, so `unload` takes that much longer.
