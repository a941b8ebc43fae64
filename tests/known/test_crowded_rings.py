"""What a crowd costs clients. Time is simulated."""

from ringserve.gateway.answers import ANNOUNCE_S
from tests.head.closed_loops import loop, slow_ring
from tests.head.playing import flood_beside_forty, read
from tests.known.marks import known


@known("a prompt is judged again at 36 s, and the ring may then stay stopped")
def test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200():
    ring = slow_ring()
    ring.after(38, setattr, ring, "stopped", True)
    loop(ring, [(120, 70)])
    refused = [each for each in ring.requests.values() if each.ended]
    assert max((each.ended_at - each.arrived for each in refused), default=0) < ANNOUNCE_S


@known("until the door has shut, a flood may queue as a fixed pool of clients would")
def test_a_flood_leaves_many_tenants_their_shares_from_its_start():
    _, many = flood_beside_forty(0, 60)
    assert read(many) > 0.9 * len(many)
