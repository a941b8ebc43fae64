# A loader with a turn on a former primary kept the nodes that dialled it

A model found it, as tester of the first fixes for 0.15.0.

**How it showed.** A restarted gateway gave 503 beside a sound leader, and `status` could advise `recover`.

**Cause.** Each server has its own table of turns. The standby won one there, and awaited its holders for ever.

**Fix.** A loader that awaits its holders asks the other loaders. If one of them leads, it lets its nodes go, and dials another server.

**Tests.** `test_a_turn_on_a_former_primary_ends_once_another_loader_is_known_to_lead`.
