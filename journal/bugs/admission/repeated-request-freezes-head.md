# A request that was repeated often froze the head later

Found by an independent tester, a model: `stress`, `repeated-request-freezes-the-head.py`.

After 94,000 equal requests of 16 tokens, one long prompt stopped the head for 4 s, and the ring was moved to its standby.

A prompt's last row always runs, so each repeat left one more block under the same digest. They were kept in a tuple, which every
eviction, addition and restore rebuilt. They are now linked in a circle, at two more fields for each cached block.

Test: `test_a_request_that_was_repeated_often_is_evicted_as_quickly_as_any`.

**Cost.** Not measured.
