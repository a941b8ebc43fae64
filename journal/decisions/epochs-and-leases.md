# Epochs and leases

> Partly overturned: a broken link no longer loses the cache: see [rewinds](rewinds.md).

## Losing a batch must never give a wrong answer

The first idea was that a stage's position check would catch any lost batch. It would not. Cache
blocks are reused without being cleared, so after a lost chunk of a prompt, the next chunk can find a
block that its previous owner filled to exactly the expected position. That was found on paper.

| Option | Why not |
|---|---|
| Resend lost batches | Each hop would keep 16 KiB a row until it returns, and a dead stage has lost its cache anyway |
| Tag blocks with their owner | Shared prefixes have many owners, and the head would still have to learn of the loss |
| **Number the batches, and end the epoch at any doubt** | Kept |

An agent closes its epoch when a stage ends, a link breaks or is replaced, or a number is skipped. Only
a probe can open one, so a restarted agent cannot join an epoch half-way. The cost is that one reset
connection replays the whole ring. The position check stays as a second layer.

Epochs must be ordered, or a late batch could bring an old one back. The head may have lost its disk,
so it cannot count them itself. It learns the highest from a lap, and puts its random incarnation in
the low bits so that two heads never pick the same one.

## The lease

The rule is the one that passed an exhaustive model of 3 and 4 hosts: stamp a lap before forwarding
it, and extend the lease from that stamp once a later lap proves that it returned. Two things were added.

- "Never stamp again" needs unbounded memory if taken literally. An agent keeps the newest counter of
  each head incarnation instead, and drops older laps.
- Laps go round anyway, so they carry readiness, a fingerprint of losses, and each stage's cost. The
  head needs no other report from its ring.

Stage timers count the agent's ticks, each capped at half a second. With wall time, a host that woke
from a 20 s pause would have restarted its own stages as hung.

## Bugs

| Bug | Found by |
|---|---|
| A stage that stalled in mid-batch and recovered stayed "overdue" while it held its output for a lease. Laps were withheld for that, so no lease could come, and the ring was down for 30 s. | A fault test that pauses one stage. The simulator missed it, since the restart came within its time to converge. |
| A loop variable in the trimmer kept a closed ring's memory mapped. | The test that `unload` leaves nothing. |
| An old machine that came back after another had taken its name kept evicting the new one's links for rows, and the ring gave no token while both ran. A link now says where its dialler listens. | An independent check, with network namespaces. The simulator switches such a machine off within 5 s. |
| A sender blocked on a closed window did not see its link end for up to 60 s. | The same check, by `ss`. |
| A stage that was killed reported only "the process died". | The test of a stage that crashes at every start. |
