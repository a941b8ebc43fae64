"""Which hosts an upgrade restarts together, and which first."""

from ringserve.deploy.upgrade import next_hosts
from ringserve.protocol.operator import RingRow, StageRow, Status

RINGS = {
    (1, "east"): ("a1 a2", "s1 b1"),
    (1, "west"): ("b1 b2", "s1 s2"),
    (2, "other"): ("c1 a2", ""),
    (3, "third"): ("c1 c2", ""),
}
STATUS = Status(
    (),
    (),
    tuple(
        RingRow(*at, "serving", True, False, standby=(*s.split(),)) for at, (_, s) in RINGS.items()
    ),
    tuple(StageRow(*at, 0, h, "", "ready") for at, (hs, _) in RINGS.items() for h in hs.split()),
    *((), "ctl", "", 1, 3),
)


def steps(*urgent):
    left, found = {"a1", "a2", "b1", "b2", "c1", "c2", "s1", "s2", "i1", "i2"}, []
    while left:
        found.append(" ".join(hosts := next_hosts(STATUS, left, set(urgent))))
        left.difference_update(hosts)
    return found


def test_rings_that_share_hosts_go_together_with_their_idle_standbys():
    assert steps() == ["a1 a2 c1 c2 s1", "b1 b2 s2", "i1 i2"]


def test_a_ring_or_an_idle_host_in_trouble_goes_first():
    assert steps("b2", "i2") == ["b1 b2 s1 s2", "i2", "a1 a2 c1 c2", "i1"]
