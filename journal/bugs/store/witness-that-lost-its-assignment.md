# A node that had lost its assignment vouched for a lost journal

An independent tester, which is a model, found it (`bills`, `witness-that-lost-its-assignment-vouches.py`).

**How it showed.** Three nodes joined, answered 20 requests and stopped. The store was lost. The only host that had run all the while
came back without its `assignment.json`. The period of those requests was empty and complete.

Reading for the fix gave a second way, shown on real processes: the only gateway loses that file, and a host keeps its own. The report had 0 of 440 rows
and was complete, and that period stayed empty when every node was back.

**Cause.** `StateFile.read` takes a missing or damaged file for an empty disk. The usage log beside it survives, and the ledger took that
for proof of a memory. A host knows no other host's runs, so its word rested on the gateways' memories, even if those were gone.

**Fix.** The loader sees who joins with no assignment, and journals that with the run (`Run.came_blank`) before it hears any log of that node.
The earlier runs of such a node vouch for nothing. If it is a gateway that has not met a loader since the loss, only another gateway vouches for the time in which it ran.
The rules are in `usage/vouching.py`.

**A wrong guess.** That the node must store a mark. The run's own record outlasts restarts and further losses, and covers nodes of older releases too.

**Tests.** `tests/usage/test_blank_witness.py`, and `test_a_lost_journal_is_a_gap_if_its_only_witness_lost_its_assignment` in `test_known_wrong_bills.py`.
The latter's stand-in for the loader now notes the run as a join does.

**Cost.** One `--accept` if the store and the only gateway's assignment are both lost, even once every node is back. A run takes one more byte, and the snapshots' format is 11. Not timed.
