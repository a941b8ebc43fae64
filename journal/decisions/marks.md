# Marks: how the loader learns that its store has lost commits

## The problem

A store can be put back from a copy, fail over to a replica that lagged, or vanish. A loader that does not notice
serves weights that were replaced, uses a generation's number twice, and calls a bill complete that is not.

Release 0.7.0 inferred it. It read the times of inodes, the timeline and table ids of PostgreSQL, an unlogged table that
recovery empties, and two files beside the loader. When any of those looked wrong, it merged every node's memory
into the journal, and held some things back until "enough" nodes had spoken. That was about 1,800 lines, and the
cause of 60 of the journal's bugs and 14 of the 63 known issues. Each fix added a detector, and the next check found a
copy that left no trace: a block snapshot, a stopped server's files, a copy from before the detector existed. It
also erred the other way, since every clean promotion of a replica counted as a loss.

## Options

| Option | Result |
|---|---|
| More detectors | A snapshot of a block device is a restart, bit for bit. No local test can tell them apart. |
| A store that cannot lose commits | Needed too, and shipped with Patroni. But an operator can still restore it, and etcd lost an acknowledged write in a trial when one member came back on an old disk. |
| Nodes hold a counter, and the store must be at least that far | It misses a store that was put back and has since grown past the counter. `test_a_store_that_has_grown_past_a_mark_still_lacks_it` fails with it. |
| A hash chain over the journal | It catches forks, but needs a hash for every entry, and says nothing of the keys and the ledger, which commit by themselves. |
| **A term with random bits, and each part's count where each term began** | Chosen. A store can only go back between two terms, because a leader whose store goes back is deposed. So one record for each term is the whole history. |

The check is one function of 15 lines, `marks.lacking`. Two stores that go on from one copy draw the same next term once
in 2^20 times. Terms stay below 2^53 until the year 2242, so JSON readers keep them exact.

## Decisions within it

- **A part's count is journaled when the part opens, not when the term begins.** The first draft put all counts in
  `TermBegan`. Then a ledger that cannot be opened would have kept a new leader from making a takeover. While a part
  is down, marks carry forward the most that any node has shown for it.
- **A mark is taken before a journal commit, and leaves after it.** A deposed leader can still write keys. If it
  signed that count, the next leader, which opened the keys a moment earlier, would halt for nothing.
- **Every signed assignment is a mark too.** So a load is protected from the moment that a node hears of it, and a
  node of an earlier release needs no special case but that its term has no random bits.
- **Marks have a small file of their own,** written every 2 s at most. An assignment can be megabytes, and changes rarely.
- **A halted loader sends notices, not assignments.** `unload` must work, but an assignment from an old journal
  would start old weights. A tombstone is true on any store. An agent that has restarted ignores even that, since
  acting on its stored assignment would start its stages.
- **The journal competes with the gateways.** If the newest assignment is in the journal's history, `recover` keeps the
  journal, which may have more. A ledger that was put back alone then costs no load.
- **`recover` refuses while a host holds a generation that its source never knew.** Otherwise a script's `--yes`, run
  before the gateways are back, would retire all that serves.
- **No number jumps without a recovery.** The old loader added 1,000 whenever a node was late. With a majority of
  marks that guess protects only the stated limit, and it made ordinary numbers hard to read.

## What failed on the way

- Recovery first called off moves only when it took a gateway's assignment. But gateways hear nothing of a move that
  has only begun, so a backup's move that had since been called off was made after all. Now every move is called off.
- An `unload` during a halt, of weights that a swap had already stopped, wrote nothing, since the tombstone was there.
  The gateway's assignment still named them as the way back, and a failed swap started them. The unload is now
  noted in the history, and recovery clears those pointers.
- Recovery enrols absent hosts with no address. An absent standby was then named as a mirror, and the ring's agents
  crashed for want of its address. The simulator found that in 2 of 227 runs that each lost the store.
- The loader forgot what a node held once it had sent it an assignment. So when a late node halted a leader that had been
  commanding, `recover` saw only the late node's loads, and would have stopped the others without a word.
- A gateway that stops in good order leaves the roster, so its mark does not count towards the next majority. That looked
  like a bug in a test of `up`. It is the rule as stated, and `up` now says which nodes to forget.

## What it costs

A halt stops takeovers until an operator acts. So does a new leader while half of the nodes are down. Both have alerts. The
journal can no longer be rebuilt from hosts alone, and the history of a lost journal is gone. A copy goes unnoticed while most
nodes know nothing later, which no design can avoid: what nobody in reach knows cannot be checked.

## What an independent tester broke

- **A sound PostgreSQL store halted at a change of leader.** We had assumed that all of a term's commits come before the next term's
  first count. Only the journal's do. With the leader's journal session frozen for 7 s under keyed requests, it went on binding keys
  and marking them, and its successor halted at the first try. Holding each key until the journal's next commit would have mended it, but adds
  a review and a commit to each keyed request, twice. So the keys check the term under their own lock, which a new leader waits for before it counts.
  `FOR UPDATE` was wrong for that wait: it is a write, and hangs while no replica answers. The ledger's count goes into a mark
  only after the journal's next commit. Afterwards four such freezes halted nothing.
- **A backup's halt hid two lost entries.** It was appended before the new term began, so a gateway that was one or two entries
  ahead seemed to be in the history, and `recover` ignored it. The core's tests missed that, since their stand-in wrote one entry and not two.
- **`recover` showed nothing loaded, and then started unloaded weights,** from a `good` that lost commits had cleared. A node's tombstone
  now clears every pointer to a live load, and a recovery keeps no way back that would start at once.
- **A gateway that was stopped cleanly was off the roster,** so nobody waited for its keys. It now stays on `recover`'s list for a day.
- **A rebuilt ledger did not know of a fast clock,** so it never told the nodes to take their checkpoints back, and no report was complete again.

## A report ahead of its mark

The full suite, on a crowded machine, found a usage report that left the loader before any node held a mark that covered it
(`test_a_resend_adds_no_rows_after_the_ledger_forgot...`). The loader now sends the nodes a mark ahead of each report,
and fails the report if it cannot. It does not wait for them to store it, which leaves a short window as a stated limit.
