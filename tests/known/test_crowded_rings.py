"""What a crowd costs clients. Time is simulated."""

from tests.choices.hoarding import HoardingRing
from tests.known.marks import given, known


@known("no memory is reserved for the tokens that a list holds back")
def test_a_list_that_a_ring_has_accepted_is_not_ended_for_the_lists_beside_it():
    ring = HoardingRing()
    lists = ring.hoard(100, tenant="other"), ring.hoard(90), ring.hoard(70)
    accepted = [each for each in lists if not each.ended]
    given(accepted)
    ring.run(100)
    assert [each.ended for each in accepted if not each.finished] == []
