# A standby was refused while an old answer drained there, and nothing answered

**Found by** an independent tester, a model (`u-loader`: `standby-waits-for-a-drain.py`).

**How it showed.** Under `swap`, the only new ring lost its host, and its standby still ran one long answer of the old generation.
No new request was answered for as long as that took. It also happened when both generations had shared the lost host, and the old
one moved first.

**Cause.** [An earlier fix](swap-shares-a-standby.md) kept each generation off the hosts of the other.

**Fix.** That is undone for the newer generation. The older one may follow it if they began on a shared host.

**Open.** The standby then needs room for both generations until the drain ends.

**Tests.** `test_a_drain_on_the_standby_does_not_keep_the_new_ring_down` and the next in `tests/loader/test_swaps_and_standbys.py`
failed without the fix.

**Cost.** The open case.
