"""What a crowd costs clients. Time is simulated."""

from ringserve.gateway.answers import ANNOUNCE_S
from tests.choices.hoarding import HoardingRing
from tests.head.closed_loops import loop, slow_ring
from tests.known.marks import given, known


@known("no memory is reserved for the tokens that a list holds back")
def test_a_list_that_a_ring_has_accepted_is_not_ended_for_the_lists_beside_it():
    ring = HoardingRing()
    lists = ring.hoard(100, tenant="other"), ring.hoard(90), ring.hoard(70)
    accepted = [each for each in lists if not each.ended]
    given(accepted)
    ring.run(100)
    assert [each.ended for each in accepted if not each.finished] == []


@known("a prompt is judged again at 36 s, and the ring may slow or stop after that")
def test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200():
    ring = slow_ring()
    ring.after(38, setattr, ring, "stopped", True)
    loop(ring, [(120, 60)])
    refused = [each for each in ring.requests.values() if each.ended]
    assert max((each.ended_at - each.arrived for each in refused), default=0) < ANNOUNCE_S
