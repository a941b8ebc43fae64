# What a node does after it is written off is in no gap (open)

The simulator's check of random periods found it, with seed 7909. It is in 0.14.0 too.

**How it shows.** A gateway is cut off with its ring, and an operator accepts their gaps. They serve until the gateway's lease ends. A period of that time is
complete, lacks their work, and lists no gap. The work is billed in a later period if their logs come.

**Cause.** An accepted gap ends when it is accepted, and the run is no longer awaited.

I first took this for a limit, since the operator has vouched for the node. A model that reviewed the change rejected that: a report that may lack something must say so,
and a design exists that does.

**No fix has been built.** The accepted gap should run on until the node is heard, or can no longer serve. `spared._bound` already has that time. The gap must be stored,
and only ever be shortened to a time after `closed`, so that final periods keep their lists. Each report of the day after a lost gateway would then list it.

**Test.** `test_a_period_in_which_a_written_off_gateway_served_lists_a_gap` is expected to fail. With a fix, delete `Periods.write_off` in the simulator.
