# Upgrades with no outage

**Problem.** Each of the last four releases said "stop every node", because nodes refused any other wire version. It was the last planned outage.

## Decision

- **Outer messages only grow.** A node ignores a later release's fields and kinds of message, and a loader refuses a request that it does not know.
  `tests/upgrade/schema.py` generates a schema from the types and compares it with the last release's. No code knows an old release.
- **A ring runs one release.** The handshake refuses links for rings, rows and mirrors between two. That one check also makes such a standby unfit,
  and `status` already showed why a dial fails. So the loader needed no rule about releases.
- **Stored types are under the same check,** with their format numbers. Nothing converts, so going back works even after the last node.
  The first release that must convert will fail the check, and has to bring its own explicit step. None is built yet.
- **Some types may not even grow.** `Move`, the log's `Record` and `Inventory` are signed or hashed as they are encoded. `Pin`, `Options`, `Choices`
  and `Sampling` decide answers, so a node that ignored a field would answer wrongly. A new enum value or kind of journal record also fails.
- **The command is the wheel's release.** It then knows the target's rules for prompts, and writes units that the target can read.
  Going back is the earlier release's own `deploy upgrade`. The order is the same both ways, since the schema is safe in both.

## One ring's pause

The first plan was to restart the agents and replay the streams. A stage of the example reads its weights for 10 s, which leaves no time for that.
So an agent of another release now kills the stages that it inherits, but keeps their memory, as after a stage's crash.

| Between | Streams | Longest gap, s | Refused | Wrong | Stolen |
|---|---|---|---|---|---|
| Two commits before 0.13.0, reading the weights again and replaying | 726 | 39.4 | 832 | 0 of 3,409 | 0.01% |
| The same, keeping the memory | 694 | 9.5 | 127, by a gateway short of CPU time | 0 of 3,910 | 0.01% |
| The same, 75 s after the start | 550 | 7.6 | 0 | 0 of 2,541 | 0.01% |
| 0.13.0 and `2184e8de`, two gateways, seed 633984719 | 570 | 9.8 | 836 | 0 of 3,361 | 0.01% |
| The same, seed 480629558 | 698 | 10.4 | 482 | 0 of 3,701 | 0.02% |
| The same, seed 673220693 | 749 | 8.7 | 27 | 0 of 4,107 | 0.01% |

[The script](../experiments/upgrade-pause.py) runs `bench chat --rate 4000` against the example's 12 stages and a standby, over loopback. It lets the
hosts restart after 150 s. The cores were shared with other work, and 89 to 100% busy. No stream was cut. The refusals are of the whole run, and no run
without an upgrade says how many the busy cores caused. A ring at its limit is slow to work off the prompts that waited: the p99 first token was 30 to 41 s.

The floor is the agent's start, about 2 s here, and then 5.25 s that the stand-in charges a new process to start and to check its weights and cache.
Starting the new stages beside the old ones could hide part of that, but the cache cannot be checked while it is written.

Checksums find changed bytes, but not bytes whose meaning has changed. So `MEMORY_FORMAT` names that meaning, and a test holds it to a digest of each
built-in back end's packed weights and cache.

## What else was weighed

| Option | Why not |
|---|---|
| Adopt the old stages, as after an agent's restart | The messages between an agent and its stages could then never change |
| Hash the back ends' source in place of `MEMORY_FORMAT` | Any edit would cost the long pause |
| Refuse all changes from a later command | `unload` must always succeed. Only plans are refused, since a new setting would be dropped in silence |
| Serve two versions of the rules during an upgrade | Gateways would need the old code for prompts. All rings drain instead, and the loaders go last, since a new loader retires the old generations as it starts |
| Roll from 0.12.0 | Messages that it sends were deleted in this release, and it ends a link on any that it does not know |

## Wrong guesses

- The first command always began with the loaders. If a bad release kills a ring that holds two copies of the log, the loader cannot become healthy, and
  nothing could go back. Unhealthy rings and gateways now go first.
- A gateway seemed to stop cleanly. But closing its port reset the connections that the kernel had accepted, and a balancer tries again only if it cannot connect.
  It now takes those first. One that arrives between the two system calls is still reset.

## Not tested

The tests run the shipped installers and units, but stand in for ssh, pip and systemd.

Between 0.13.0 and 0.14.0, `GatewayStatus` gained a field. The links' native code changed too, but no message within a ring did.
So only the handshake's refusal, and no real difference, shows that such messages may change.
