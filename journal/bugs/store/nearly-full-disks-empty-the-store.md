# Three nearly full disks took the replicated store down

Found by an independent tester, a model: part `fixes-replicas`, script `low-disks-make-members-leave-in-turn.py`.

**How it showed.** The primary left, and so did its heir. Nobody led.

**Cause.** A primary handed over with no word on the others' disks, and believed a list in which the first leaver still ran.

**Fix.** Each member reports its disk in etcd, for 8 s. A primary leaves only if both others answer, and report better disks than its own.

**Tests.** `test_a_primary_leaves_only_for_two_better_disks` and `test_a_primary_does_not_hand_over_to_a_member_that_has_just_left`.
