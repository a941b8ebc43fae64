# A reload of a crowded ring refused every new request

Found by an independent tester, a model: `stress`, `reload-of-a-crowded-ring-refuses-everyone.py`.

While one tenant's long streams drained, all 40 of another's tiny prompts got 429 from a generation that ran nothing.

The timetable judged the ring crowded by all generations' streams, but each head worked out shares from its own sessions. On the
new one the small tenant was alone, so nothing was owed to it, and the old one saw nobody to rest for. Heads that share a device
now count each other's tenants, which covers a canary too. A draining head on another host sends its 64 largest in its heartbeats.

Tests: `test_a_reload_of_a_crowded_ring_leaves_another_tenant_its_share` and
`test_the_new_head_hears_who_drains_and_the_old_one_what_it_may_keep`.

A tenant that crowds the ring itself is still refused until its streams end, as it is with no reload.

**Cost.** Not measured.
