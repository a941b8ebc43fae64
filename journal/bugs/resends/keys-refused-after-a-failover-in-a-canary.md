# After a failover of PostgreSQL in a canary, its promotion stopped keyed requests

An independent tester, a model, found it (`rollouts`: `keys-refused-after-failover-and-promote.py`). A gateway had died with the
primary. The other stood in for it until the canary took over, and then every request with a key got 503.

This round's rule for stand-ins caused it. After a failover a gateway must have known the oldest load of that time, but the loader took
the oldest that still served, which rises. It now takes the oldest that was live at the failover.

`test_a_stand_in_counts_after_a_promotion_when_the_canary_of_that_time_takes_over` shows it.

**Cost.** Not measured.
