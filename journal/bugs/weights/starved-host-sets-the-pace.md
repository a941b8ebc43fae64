# A starved host sets the pace of its chain

**Open.** A run of 84 rings showed it. A host with 64% of its time stolen had its share after 12 s, and those behind it after 33 s. The whole reload waited.

**Cause.** A host asks the nearest one ahead, and waits while any bytes come. [Only a slow standby](slow-standby-sets-the-pace.md) is sent to a chain's end.
That rule would not find this host, which fetched quickly and only sent slowly.

**A likely fix,** which was not tried: a host that gets a piece slowly asks the next one ahead, and keeps to the faster.

**Test.** `test_a_host_turns_away_from_a_ring_s_host_that_passes_weights_on_very_slowly` is expected to fail.
