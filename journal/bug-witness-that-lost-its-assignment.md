# A node that lost its assignment vouches for a lost journal (open)

An independent tester, which is a model, found it (`bills`, `witness-that-lost-its-assignment-vouches.py`).

**How it showed.** Three nodes joined, answered 20 requests and stopped. The store was lost. The only host that had run all the while
came back without its `assignment.json`. The period of those requests was empty and complete.

**Cause.** `StateFile.read` takes a missing or damaged file for an empty disk. The usage log beside it survives, and
`Account.witnessed` takes that for proof of a memory. [An earlier fix](bug-witness-with-a-full-disk.md) covers only a write that fails.

**Not fixed.** An absence in the new run's log would not do: it belongs to that run's account, and the earlier runs' logs are booked
first and have vouched by then. The node must disown those logs before it sends them, and still do so after another restart, when it
has an assignment again. That needs a new stored mark, and there was no time to try it.

**Test.** `test_a_lost_journal_is_a_gap_if_its_only_witness_lost_its_assignment`, expected to fail.

**Cost.** None, as nothing changed.
