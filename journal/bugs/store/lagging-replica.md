# Loads and keys were confirmed that a replica lacked

A known limit, listed when the round began.

**How it showed.** With `synchronous_standby_names` empty, a running loader called loads saved and bound keys, and
only reported `store_unsafe`. After a promotion it took the replica's older journal for the whole.

**Cause.** The setting was read every 5 s, for `status` alone, and nothing told a promoted replica from a restarted
server.

**Fix.** Every commit and every binding reads the setting. While a replica is connected and no commit waits for it,
new loads, amendments and keys are refused by name. A replica that is not connected cannot be seen, and a promoted
one has none at first, so the loader goes on then. For that case the journal notes the server's timeline, and a
loader that finds another treats the journal as old and catches up from the nodes.

**Test.** `tests/loader/test_weak_stores.py`: the two tests of a replica that lags.

I wanted to spare promotions of a synchronous replica, but neither the replica nor a loader that was cut off with it
can know that the primary never went on alone. So every promotion makes generation numbers jump. A cluster with only
an asynchronous replica cannot load until that is made synchronous. An unload or move made with no synchronous
replica comes back only as far as the nodes remember it.

**Cost.** Not measured.
