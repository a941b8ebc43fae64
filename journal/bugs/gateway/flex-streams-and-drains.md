# A begun flex stream ended early, and a keyed queue kept a drain open

A model that checked release 0.14.0 found both. The first had been written into the manual.

| How it showed | Cause | Fix |
|---|---|---|
| With dead rings, flex work waited 180 s, but only 60 s once it had a token | A stall failed every request that could not start over | Flex work has until the longest silence, begun or not |
| A tenant with a low `sessions` and many keyed flex requests prolonged a drain without bound | All keyed work stayed, since another gateway may be answering it | It leaves after 60 s if it has no token, and looks its key up again first |

**Tests.** `test_a_begun_flex_stream_waits_for_a_ring_as_long_as_any_flex_work` and `test_a_queue_of_keyed_flex_work_keeps_no_drain_open_for_long`.

**Cost.** If another gateway binds the key to the old weights after that lookup, this try can get a 410 in place of the same answer.
