# A node that could not store its assignments vouched for a lost journal

An independent tester, which is a model, found it (`bills`, `witness-with-a-full-disk-vouches.py`).

**How it showed.** Three nodes' disks were full while three others joined and served. The store was lost, and the first three were
restarted. The others' period was empty and complete.

**Cause.** A node's log has reserved room, so it went on showing that the node was in touch. The memory that it vouched for was never stored.

**Fix.** A node is out of touch while its newest assignment is not on its disk.

**Test.** `test_a_lost_journal_is_a_gap_if_its_only_witness_could_not_store_its_assignment`.

**Cost.** If the store is lost while every node's disk is full, one `--accept` is needed even if none restarted. Speed was not measured.
