# A leader that was cut off from every node kept the lead

A lead of an independent tester, a model (`core`). Reproduced with two loaders in network namespaces: the leader reached
PostgreSQL and no node, the standby reached all, and keyed requests got 503.

A standby looked only at the leader's beat. Now a leader that has heard none of its nodes for 10 s empties the holder's name, as
one that resigns does, but leads on until a standby claims. So nothing changes if there is no standby. A loader that has given
way does not do so again before it has heard a node, or the lead would pass to and fro while all nodes are down.

`test_a_leader_that_hears_no_node_offers_the_lead_once_until_it_has_heard_one` and the test after it show the parts. The cost: each
loader passes the lead on once when all nodes are down. A leader that still hears one node keeps it.

The single offer, and that test, have [since been replaced](cut-off-leader-gives-way-once.md).
