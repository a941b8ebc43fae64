# A host that a shared standby relieved stands by for only one ring

An independent tester, a model, found it (`fixes-loads`: `shared-standby-returns-to-one-model-only.py`).
So did another (`core`: `shared-standby-returns-to-one-ring-only.py`). East and west shared h5, which took over from east's h2.
h2 returned, and was idle while west was down for a lost host. It is still open.

**Cause.** `standbys.returning` offers a host only to the ring that it left.

**No fix was attempted.** By the code, offering it to the other rings is not enough. Once h2 has west's stages, `as_placed` gives it
back to east, finds no standby for west's lost host, and refuses the written plan. Across models, the second plan never names h2,
and a stage moves only to a host that its plan or the operator names.

**Test.** `test_a_returned_host_stands_by_for_every_ring_that_shared_its_stand_in` is expected to fail.
