# Older weights answered new conversations after `serving`

Found by a model, as tester: `fix-speed`, `older-weights-answer-after-serving.py`.

**Invariant.** Once a generation has served, no new conversation gets an older one.

**How it showed.** While generation 2 drained and 3 served, one stopped stage of 3 sent 54 of 57 new conversations back to 2. 0.14.0 does the same.
A rollback that [becomes a swap](rollback-waits-for-a-long-drain.md) added a second way: 23 of 65 went to 2, which nobody had asked for. Each answer was right for the generation that it named.

**Cause.** With no usable ring, a gateway gives a short request to a draining ring. That is meant for a swap, whose new ring has yet to serve.

**Fix.** A gateway remembers that a draining generation has had a successor in service. Such a generation then takes only its own conversations' turns.
A gateway that starts in the middle of that swap has not seen the successor, and can still choose the older weights until the swap ends.

**Cost.** While the new ring is broken, new conversations wait for it, or get `no_ring`.

**Tests.** `tests/gateway/test_older_weights_after_serving.py`.
