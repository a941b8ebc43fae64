# After a restore, a load completed while an absent gateway served a lost one

Found by an independent tester, a model: part `operator`, script `load-completes-beside-a-ring-that-recover-never-knew.py`.

**Cause.** A load waited only for the rings that the journal knew.

**Fix.** The first new load after a recovery completes only once each gateway that the recovery named has obeyed the leader, or is forgotten.

**Test.** `test_a_load_is_not_complete_while_an_absent_gateway_may_use_a_lost_one`.

**Later.** [Who has obeyed is journaled](load-waits-for-a-gateway-that-recover-had.md).
