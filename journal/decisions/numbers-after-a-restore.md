# Generation numbers after every copy of the log goes back

## The problem

If every copy of the log goes back to one snapshot, no disk shows it, and the next load would take a number that the lost
history has used. Numbers jump to the Unix time unless something that a restore cannot undo vouches for the log. In 0.11.0 that
was the memory of nodes that had run on. It was unsound in two cases:

- The replicated store has no copy holders, so any one node vouched, even one that had been cut off. On real processes,
  a paused spare host was enough for generation 2 to name two loads.
- A copy holder vouched although its disk had been put back under it, before any mark had shown it the lost record.

## Options

| Option | Verdict |
|---|---|
| Jump in every term | Sound, but each failover would turn generation 7 into 1,800,000,000 |
| Most nodes must have run on | Unsound. A load needs only its own hosts, so most nodes may have missed it. It would also jump after the loss of a rack |
| Tell most nodes of a number before using it | Sound, but it is a second quorum with its own changes of membership, and a load would wait for hosts that it does not use |
| A holder drops a copy that has gone back | Sound, but it deletes what an operator has just restored, and then needs `forget` |
| **Ask the processes that confirm records** | Chosen |

## The rule

Numbers go on only if most of the processes that confirm records have run on with their disks. Any confirmed record was stored
by most of them, so one of these witnesses stored it, and knows if it is gone.

- **A copy holder** remembers the extent that it last stored. If its disk is ever behind that, it says so until it restarts, and vouches for nothing.
- **etcd's members** cannot be put back together without a cold start, since a warm start follows a write by the other two.
  Each member's process replaces a random token in its folder three times a second, so it knows if the folder goes back. A cold start already
  raises etcd's term. Unless two processes have watched their folders throughout, it now raises it to 65,536 times the Unix time. Every answer of etcd carries the term.
  A leader jumps if its next number is not past that time. So there is no flag to write or clear, no crash can lose it, and one cold start causes one jump.

The price is a jump after the processes of two members stop together, even if nothing was lost. A failover, the loss of one member, and
a restart of one machine at a time cause none. A snapshot that includes memory leaves no trace anywhere, and stays a stated limit.

A wrong guess: that every cold start could count as a restore, with no token. Rotations that come too quickly start the store cold, and the
numbers then jumped in one run of four. At a load average of 190 even an orderly rotation did, since members restarted on a timer, before the
last one served again. They now wait for that.

Another: the first test on real processes passed without the fix. The paused host found the lost load in its socket when it woke.
The test now waits until the loader has dropped that host.
