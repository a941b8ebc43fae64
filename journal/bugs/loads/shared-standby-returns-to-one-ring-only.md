# A host that a shared standby relieved stands by for only one ring

An independent tester, a model, found it (`fixes-loads`: `shared-standby-returns-to-one-model-only.py`).
So did another (`core`: `shared-standby-returns-to-one-ring-only.py`). East and west shared h5, which took over from east's h2.
h2 returned, and was idle while west was down for a lost host. It is still open.

**Cause.** `standbys.returning` offers a host only to the ring that it left.

**Tried, and undone.** In [the patch](../../experiments/borrowed-standby.patch), a ring that is down borrows the host from another ring of its
plan, and the next load of the written plan gives it back. The script for rings passed, and so did the tests of standbys. But the simulator's
seed 85 then broke promise 3: the checker allows a ring only its own hosts and standbys, and h1 was neither. The fix would have needed a
weaker check. Across models it did nothing, since the second plan never names h2.

**Not tried.** The loader could move east back to h2, and so free h5. That keeps every stage where its plan allows, across models too,
but it moves a sound ring.

**Test.** `test_a_returned_host_stands_by_for_every_ring_that_shared_its_stand_in` is expected to fail.
