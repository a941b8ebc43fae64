# The loader: one review, one commit

## Problem

Nothing may leave the loader before its cause is durable, nothing may leave a loader that has been
replaced, and a crash at any point must converge. The usual way, a handler for each event that writes
and then sends, has to get all three right in every handler.

## Decision

Events only gather news. Up to 50 times a second the core makes a *review*: it decides everything
afresh from the folded journal and the nodes' latest reports, and ends in a single `Commit`. All that
the review wants to say (assignments, `Current`, answers to operators) is held until the commit
returns. A review with nothing to write still commits, since that checks the term and is the
heartbeat that standbys watch.

So there is one gate instead of one for each message, group commit comes free, and there is no
recovery code: a new loader's first review is like any other. A rollout has no stored step, only ring
states. Timers are keyed by what is being waited for, and vanish when no review asks for them.

The price is 20 ms and a commit for each step of a reload, and work that is linear in the fleet for
each review. Only this design was built.

## Figures

The core alone among fake instant nodes, CPU seconds, on a machine that was busy (load average about
30 on 32 cores). Rings have 12 stages on 6 hosts. The fake nodes report four times a second, real ones
once or twice.

| Rings (agents) | Idle, each second | Overlap | Swap in 10 to 11 waves | Restart | Recovery | Status |
|---|---|---|---|---|---|---|
| 10 (60) | 0.003 | 0.013 | 0.06 | 0.005 | 0.009 | 0.001 |
| 84 (504) | 0.040 | 0.12 | 0.77 | 0.049 | 0.10 | 0.012 |
| 336 (2,016) | 0.15 | 0.55 | 3.1 | 0.34 | 0.60 | 0.063 |

An overlap costs 10 journal entries at any size, and four assignments a node. Every review that writes
compares all the agents' assignments, so a swap of one ring at a time costs rings times agents in all.
At 84 rings that would be about 6 s of CPU (estimated) over a reload of many minutes, so it stays.

With real processes (83 rings, 249 agents, 996 stages, one gateway, load average about 50) the loader
used 4.4 s of CPU in a 15 s start, 0.7 s for a whole reload, 0.2 s for an unload and 0.13 of a core when
idle. In a profile of that start, reviews took a tenth of the samples, imports a sixth, and writing to
sockets nearly half. The samples were of wall time, which on a saturated machine overrates a write that
wakes another process.

## Choices within it

- **An overlap switches all rings together.** Serving each ring as it becomes ready would let a load
  with bad weights on one host answer from its other rings, and leave half of itself behind.
- **"Stopped" is derived, not only recorded.** Nodes do not remember that a load failed. A loader that
  rebuilt a half-failed swap from them would drain the old rings that were left. A load with a planned
  ring that is draining or retired can never be whole, and the nodes do remember that.
- **Completion retires every lower number.** Otherwise a host that was absent during a recovery could
  bring back a load that the new journal had never heard of. It also keeps the tombstones to one range.
- **Resting is by load and ring.** The first protocol had one set of ring names. Draining a host would
  then have rested the ring that a new plan had just moved off that host.
- **Acknowledgements count only from the first assignment on the link.** After a restore, a node's
  sequence may come from a history that this journal never had.

## Mistakes

Found by rereading the first version, and each now has a test:

- A swap that moved several rings at a time gave up at the first error, and so killed the healthy rings
  that were starting where it had already retired old ones.
- A swap went in plan order, so it took the last answering ring away while another's host was down.
- Open requests were handled again in every review. A `drain` and an `undrain`, or two `slow`s, would
  have undone each other for ever, writing to the journal each time.
- Assignments are sent only when they change, but waits compared sequence numbers. Two changes that
  cancelled out left a command waiting for a number that no gateway would ever be sent.

Random operators and faults (crashes before and after commits, paused and wiped nodes, restored and
lost journals) then ran for 2,700 seeds. One failed, and that was the fake network: it dropped messages
to a paused node without breaking the link.

The simulator found one in 3,500 runs. The journal was replaced by an old copy while the only host that
knew a generation was paused, and `unload` of that generation then named no unconfirmed host. It now
also names every host that has not obeyed the present loader.

Independent checks left four faults, each of a wider kind:

- **`rollback` lost its target** after a failed amendment and a lost journal. No node remembered that
  a load had been complete, so the new journal took the amendment's error for the load's own. A journal
  lost in mid-reload lost the target too. Assignments now carry the last complete revision, an agent's
  with its own rings alone. It costs each node one more assignment for each load.
- **`load` repeated an old failure** just after a cut healed. Timers belonged to the load, and some
  errors do not end a load. A command now starts those deadlines afresh, and a node's failure from
  before it counts only once the node has had time to try again. The first fix covered only complete
  loads; an old test showed that a load which waits for silence or for an undrain lives on as well.
- **A load onto drained rings waited out its deadline.** Reading that code showed worse: a swap would
  take an answering ring away to make room for a drained one.
- **A wait could hang** for a load whose superseding the journal had forgotten, because only the newest
  load has a rollout, and so a deadline. The wait now ends at once. The load itself is still left
  alone until its hosts are heard.

One simulated run in 8,000 then used a generation twice. After a lost journal, numbers start at the
Unix time. A burst of loads in one second ran ahead of the clock, the journal was lost again before
any node could report them, and the clock came to the same number. While its numbers follow the
clock, a loader now saves one load a second. A jump of 1,000 still puts them ahead of it, so the same
could happen to a journal that is lost again about 1,000 s later with every witness silent. The load's
random id keeps the weights apart even then.
