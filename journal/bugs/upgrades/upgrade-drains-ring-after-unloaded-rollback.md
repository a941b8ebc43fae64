# An upgrade could stop the ring that an unloaded rollback had left

Found by an independent tester, a model: `rollouts`, as a lead from reading the code, with no script.

**How it showed.** On the core, with a journal in which a rollback served on one ring and was unloaded while an
older ring still served, the loader drained that ring, and nothing answered. It was not run on real processes.

**Cause.** Earlier releases gave such a ring the traffic back. Replay applied today's rule, that nothing older
than a rollback serves again.

**Fix.** A rollback that is unloaded while an older ring serves bars nothing. Today's loader drains those rings
as soon as the rollback serves.

**Tests.** `test_an_upgrade_keeps_the_ring_that_an_earlier_release_left_...` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
