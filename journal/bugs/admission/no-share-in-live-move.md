# Shares of the cache did not hold in a live move

A known limit, reproduced by an independent tester, a model: `stress`, `k24-no-share-in-a-live-move.py`.

While one tenant's answers drained in a full cache, a tenant that held nothing got 429 for every prompt.

The new head had only what the old one left, and could preempt nothing there. It now counts the old head's tenants. When a session
within its share lacks room, its heartbeats say how much the old head may keep, and the hosts that both use pass that on. The old head
gives up its spare blocks and then its richest tenant's newest answers, which are replayed on the new placement.

Tests: `test_in_a_live_move_only_a_tenant_within_its_share_gets_room_from_the_old_head` and
`test_the_new_head_hears_who_drains_and_the_old_one_what_it_may_keep`.

Heartbeats have four more fields, with defaults. An older agent drops them, and the old limit then applies.

**Cost.** Not measured.
