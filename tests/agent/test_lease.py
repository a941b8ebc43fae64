from ringserve.host.agent.lease import Lease


def test_a_lease_runs_from_the_stamp_and_not_from_the_proof():
    lease = Lease()
    assert lease.stamp((7, 1), now=100, length_s=2)
    assert not lease.holds(100)
    lease.extend((7, 1), length_s=2)
    assert lease.holds(101.9)
    assert not lease.holds(102)


def test_heartbeats_that_waited_through_a_pause_revive_nothing():
    lease = Lease()
    lease.stamp((7, 1), now=100, length_s=2)
    for counter in range(2, 9):
        lease.stamp((7, counter), now=120, length_s=2)
        lease.extend((7, 1), length_s=2)
    assert not lease.holds(120)


def test_a_repeated_heartbeat_is_not_stamped_again():
    lease = Lease()
    lease.stamp((7, 1), now=100, length_s=2)
    lease.stamp((7, 2), now=110, length_s=2)
    assert not lease.stamp((7, 1), now=120, length_s=2)
    lease.extend((7, 1), length_s=2)
    assert not lease.holds(120)


def test_a_heartbeat_of_another_incarnation_proves_nothing():
    lease = Lease()
    lease.stamp((7, 1), now=100, length_s=2)
    lease.extend((8, 1), length_s=2)
    lease.extend(None, length_s=2)
    assert not lease.holds(100)
