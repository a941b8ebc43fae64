# Bodies in tiny chunks stopped every stream

Found by a model, as a developer, while it measured [the table of sizes](../../decisions/sizes.md).

**Invariant.** No client's bytes hold the event loop for much longer than the same bytes would in one piece.

**How it showed.** Eight connections of one key each sent a million chunks of one byte. Another tenant's stream stood still for 6.3 s.

**Cause.** Each chunk cost a call and a charge to the tenant's budget, and the loop reads a busy socket many times in a turn.

**Fix.** A body is charged once for each 32 KiB that is read. A connection that had over 128 chunks in one read stops reading, and all such connections get
32 KiB each in turn, one for each turn of the loop. What waits is charged to the tenant. A limit on chunks would have refused clients that stream their JSON encoder's output.

**Test.** `test_bodies_in_tiny_chunks_are_read_in_turns_and_arrive_whole`. The same scene now pauses the stream for 0.13 s.

**Cost.** Such a body counts up to 256 KB more against its tenant's memory.
