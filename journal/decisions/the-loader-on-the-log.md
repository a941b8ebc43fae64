# The loader on the log

## The problem

In 0.10.0 the loader could only notice an old store, and not repair it. Noticing took marks with three counters, a vote
among the nodes, a note of where the files lay, and a note of who had joined since a rotation. Repairing took an
operator, and `recover` pieced the lost state together from assignments. Seven known issues came from those 1,450
lines, and the two worst could revive unloaded weights. The log now repairs any one disk, so the question was how little
of this could stay.

## Marks

| Option | Verdict |
|---|---|
| Sign the log's own position, and ask the log whether it has it | The log forgives earlier eras, and an era begins at a `forget` of most holders. That is just when a mark is needed. Not chosen |
| No marks | A `forget` after an old disk would lose commits in silence, although every node knew better. Not chosen |
| A term and an index, with each term's end in the journal | Chosen. It is one comparison, in the core, and only `recover` forgives |

Keys that a rotation has ended are no longer believed. They were kept because one node could be the only proof of a
lost commit. The holders now have the commit itself. That closed two security issues, and one rotation is enough after
a leak.

## While most holders are away

`unload` and takeovers must go on, and assignments carry the whole state. So nodes hear of commits that may be lost.

| Option | What happened |
|---|---|
| Hold everything until it is confirmed | No takeover from a rack that has two holders |
| Freeze every rollout | A swap that fails because that rack died could not bring the old weights back. Only reasoned |
| Hold the answer, and stop the reconciler after an unconfirmed change | My first version. I assumed that a new load starts nothing in its first review, since it must verify first. A test showed a rollback placing stages at once, because its weights were still staged |
| Give each operator's change a commit to itself, and reconcile after that | Chosen. It costs one more commit for each command. Five tests relied on the answer leaving with the assignments, so the answer is held for that review too |

Steps of a confirmed load, and moves, can still be lost with the loader's disk. They need no halt, since they only move
forward. A joining node's signed assignment raises the sequence, the highest generation, and each ring's state and
placement. If a lost move and a later one share a number, the confirmed one takes the next number.

## Before the log has started

A second, smaller core for `status`, `unload` and `forget` would have repeated the halted loader. Instead the same core
runs halted on whatever the own disk has, and its commits go nowhere. Only their `unload` and `forget` events are
written, to `pending.json`, and the first real commit repeats them. `recover` uses the same state: it tells the store to
stop waiting, and the command's own retry then finds a halted leader. So `recover` has no offline step any more.

## Recovery

It keeps the log that survives, or loads a plan. It refuses to stop a ring that the log lacks, where 0.10.0 adopted it.
That costs an outage after the loss of four disks, and saves `adoption`, `host_loads` and a copy of the loader's state in
every gateway's assignment. I first removed the gateway's list of nodes too. The tests showed that a load could then
complete while an unknown gateway served old weights, so the list came back.

A `forget` of most holders writes no recovery. In the usual case the loader's disk is whole, and a recovery would refuse
new keys for a day for nothing. Marks still halt the loader if that disk was old too.

## Numbers after every disk went back

| Option | Verdict |
|---|---|
| Jump whenever all nodes have restarted | Every second `scripts/start` would number from 1.8 billion |
| Keep the boot id in the journal | Misses folders that are put back with no reboot, which was a known issue |
| Keep the last mark in `/dev/shm` | Chosen. It vouches if the log has it. It never halts, since whoever puts a whole folder back means to |

## A hidden job of the wait for marks

After a power cut, a loader that booted first used to wait for most nodes. Without that wait, a ring whose hosts booted
a few seconds after its standbys lost its stages to them, in two tests. A ring of which no host has been heard now gets
its time from the last node's arrival.
