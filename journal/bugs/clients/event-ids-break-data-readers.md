# Event ids break clients that take every line for data

Impossible under the promises. Known bug K48, which the model that wrote resumed streams had recorded.

A benchmark and a program that will resume by `Last-Event-ID` send the same request, with the same HTTP library. The first needs a
stream with only `data:` lines. The second was promised an `id` on every event, and a standard reader finds one only in an `id:` line.
[Four layouts were tried](../../decisions/resumed-streams.md). An id within the JSON, or ids only on request, would end resuming
for every program that follows the manual. The benchmark's failure shows at once, and `include_event_ids` avoids it.

**Test.** `test_a_default_stream_suits_a_client_that_takes_every_line_for_data` is expected to fail.
