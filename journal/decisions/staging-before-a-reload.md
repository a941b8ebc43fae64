# Staging before a reload

## The problem

A stress test cut a host's power during a drain. With `load_s = 120` the ring made no token for 122 s, gaps reached
133 s, and 454 requests were refused. A standby staged one generation. It dropped the old weights when the new ones
began to serve, and then needed six load times to read those. So it covered neither for most of a reload.

## Options

Only the last was built. The figures of the others are calculated, for 12 stages of 23 GB.

| Option | A lost host costs | Why not |
|---|---|---|
| Stage the new generation early, in place of the old | A load time, for all of the staging and the drain | It only moves the gap |
| Hold both, but do not wait for the standby | A load time, for five load times after the switch | The reload looks quick and is not safe |
| Hold both, and wait only before traffic moves | Seconds | The new weights would lie idle on the devices for five load times, in memory that the cache has lent |
| **Hold both, and wait before any stage starts** | Seconds | A reload with a standby takes six load times longer, in which clients notice nothing |

A ring's own hosts read ahead too, as they did for a swap. So their stages start in about 2 s, and the cache lends its
room for that much less time. It is one more condition in `Checks.cleared`. The reconciler did not change.

## A standby that never gets there

A standby must not be able to block a reload, or fail it by being slow. It is waited for while its best progress so far keeps
rising. A deadline for each slice, as a ring's hosts have, would wait for ever for one that reboots and starts over. One
deadline for all 24 slices would take an hour to give up on one that hangs. A reader stops 3% short of the host's
memory, so a full standby says so, and the kernel kills nothing.

At first a standby that was out of contact was not waited for at all. One that was restarted during staging let traffic move
3 s later, with neither generation covered. It now gets 15 s to return.

## Measured

`bench fault --fault lose-host-PHASE`, with 12 stages on 6 hosts at 10 Gbit/s. Each row is one run.

| Phase | Settings | Gap, p50 and p99 | Trouble | Lost; refused | Standby's memory | Stolen |
|---|---|---|---|---|---|---|
| Draining | `load_s = 10`, `--rate 3000` (2,707 offered) | 4.4 s, 12.6 s | 15 s | 0 of 385; 9 | 634 GB | 0.3% |
| Placing | The same with `device_gb = 73` (2,664 offered) | 4.1 s, 9.4 s | 15 s | 0 of 335; 0 | 627 GB | 0.5% |
| Draining | The same (2,583 offered) | 4.1 s, 10.4 s | 15 s | 0 of 342; 0 | 635 GB | 0.2% |
| Draining | The same with `--rate 3500` (3,314 offered) | 5.3 s, 15.6 s | 20 s | 0 of 478; 0 | 633 GB | 0.3% |
| Draining | `load_s = 120`, `device_gb = 73`, `--row-us 20 --rate 750` (673 offered), on two cores | 4.9 s, 13.6 s | Over 45 s | 0 of 106; 257 | 579 GB | 0.1% |

The gap no longer depends on the load time. The last run missed the aim of 30 s of trouble, and had not recovered when its window
ended. Its ring was already at 93% of capacity and late when the fault came. Its refusals did not come back at full scale, even
at 3,314 tokens/s. Rows that cost four times as much, with unchanged latency aims, are the likely cause, which was not confirmed.
[Three later runs](../measurements/lost-hosts.md) had `load_s = 120` at full scale. A median gap below `load_s` shows that no takeover read its disk.

## Wrong guesses

- The first version made amendments wait too. Thirteen tests showed that one slow host then held up rings that had no need
  of it. An amendment brings no new weights, so only another generation's rings count.
- A first attempt at `load_s = 120` offered 3,000 tokens/s on two busy cores. It was overloaded before the fault, and was stopped.

## Showing it

Counts of loaded stages do not move while all stages read at once, which is why the page's bar stayed empty for a
whole load. The bar now follows the clock and the expected load time, stops at 95%, and gives no time left once overdue.
A drain's estimate is its longest running answer. That was too low while later turns still arrived: in one
overloaded run it said about 20 s for two minutes. So a ring that still begins answers now counts down to the drain's deadline. The phase was first derived from the rings that a load replaces, so a
canary read "placing 0%" for all of its staging. A look at a real cluster found that.

A canary that was 2.5 times as slow had a median token gap of 123 ms beside the old generation's 117, since they take turns on
the devices. Their stages' own measured costs were 96 and 39 ms a step, so `status` shows those.
