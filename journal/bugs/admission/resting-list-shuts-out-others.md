# A resting list got its tenant's other lists refused

Found by an independent tester, a model: part `fixes-sched`, script `resting-list-shuts-out-other-lists.py`.

**Cause.** [A list now rests](accepted-list-ended-for-memory.md) just past its limit, which was half of the ring's. A tenant may open another
only while it holds no more than is free.

**Fix.** It rests at 112 MiB, and not 128.

**Test.** `test_a_resting_list_leaves_room_for_its_tenant_s_next`. Only the script runs on real processes.

**Cost.** A large list rests a little sooner.
