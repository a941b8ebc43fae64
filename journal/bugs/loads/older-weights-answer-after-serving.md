# Older weights answered new conversations after `serving`

Found by a model, as tester: `fix-speed`, `older-weights-answer-after-serving.py`.

**Invariant.** Once a generation has served, no new conversation gets an older one.

**How it showed.** While generation 2 drained and 3 served, one stopped stage of 3 sent 54 of 57 new conversations back to 2. 0.14.0 does the same.
A rollback that [becomes a swap](rollback-waits-for-a-long-drain.md) added a second way: 23 of 65 went to 2, which nobody had asked for. Each answer was right for the generation that it named.

**Cause.** With no usable ring, a gateway gives a short request to a draining ring. That is meant for a swap, whose new ring has yet to serve.

**Fix.** The loader's assignment says whether a generation has had a successor in service. Such a generation takes only its own conversations' turns,
and does not make a gateway ready. A loader of 0.14.0 does not say, so a gateway then assumes that any missing number in between has served.

The first fix had each gateway remember the successor. A gateway that started in the middle of the swap had never seen it.

With the fix, the script gave generation 2 to none of 60 conversations in the rollback, and to none with the stopped stage, where they got `no_ring`.

**Cost.** While the new ring is broken, new conversations wait for it, or get `no_ring`.

**Tests.** `tests/gateway/test_older_weights_after_serving.py`.
