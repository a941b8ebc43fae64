# A live move swamped the head

Found by an independent tester, a model: `ring`, `live-move-swamps-head.py`.

With 800 chats on one system prompt of 31,000 tokens, `replace` held the head's loop so long that its host was moved as sick.

A draining head built its bitmap afresh for every heartbeat, from every block of every session and every spare block. The new
head unpacked all of it into sets as often. The old head now clears only the bits of what it gives away, and the new one unpacks
only the difference. The mirror had the same walk after a lost link, and now passes a shared prefix once.

Tests: `test_a_draining_head_does_not_walk_a_shared_prefix_or_its_spare_blocks_at_each_heartbeat` and
`test_a_shared_prefix_is_walked_once_after_a_loss`. They count lines run, not seconds.

The first heartbeat of a drain still evicts every idle block in one pass.

**Cost.** Not measured.
