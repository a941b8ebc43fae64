# A brief drain made a failed load the standing one for good

An independent tester, a model, found it (`rollouts`: `brief-drain-ends-restoration.py` and
`brief-drain-misleads-rollback.py`). B took one ring and failed on the other. After a drain and undrain
of A's remaining host, a later failed swap was not undone, and `rollback` aimed at B.

The cause was this round's rule that a failed load has taken over if it is all that answers. Nothing took
that back when the resting ring returned. Now the mark is cleared once an older generation answers again,
and a node's stale memory of it is ignored if the journal has seen the load's whole life.

The two `test_a_brief_drain_*` tests in `tests/loader/test_succession_after_faults.py` show it. The
tester's other suggestion, to count resting rings as serving, was not tried: during a long drain the failed
load does have all the traffic. No format changed.

`test_a_node_that_last_saw_a_brief_drain_does_not_make_a_failed_load_the_default` covers the stale memory.

**Cost.** Not measured.
