# What a node did after it was written off was in no gap

The simulator's check of random periods found it, with seed 7909. It is in 0.14.0 too.

**Invariant.** A complete period lacks nothing outside the accepted gaps that it lists.

**How it showed.** A gateway is cut off with its ring, and an operator accepts their gaps. They serve until the gateway's lease ends. A period of that time was
complete, lacked their work, and listed no gap. The work is billed in a later period if their logs come.

**Cause.** An accepted gap ended when it was accepted, and the run was no longer awaited.

I first took this for a limit, since the operator has vouched for the node. A model that reviewed the change rejected that: a report that may lack something must say so.

**Fix.** A written-off run that could still work has a second gap, which counts as accepted. It lasts until the run is heard or known to be dead, or a gateway's lease has ended.
The first version ended a host's gap when it left its rings, and seed 7909 still failed: an operator had made the loader forget the cut-off gateway, which went on using
the hosts that a move had left. So a host's gap lasts for a lease longer.
The plan was to store it whole and shorten it later, but 0.14.0 would then never shorten it. So it is derived for open time, and stored only as time is closed. It can only grow, and only past `closed`.
It is one more row of `usage_losses`, which 0.14.0 lists like any other. No count changes, and time that an earlier release closed gets no new gap.

**Tests.** `test_a_period_in_which_a_written_off_gateway_served_lists_a_gap` and `test_a_written_off_node_is_listed_only_while_it_could_work`. The simulator no longer excuses such work.

**Cost.** Each report of the day after a lost node's gap was accepted lists one more accepted gap. A host that stays in a ring and silent is listed for 35 days, which is how long its log is awaited.
