"""Bounds that the head once kept. The tests of the same scenes elsewhere have looser ones."""

from ringserve.protocol.plan.schema import Limits
from tests.known.marks import given, known
from tests.schedule.model_ring import ModelRing, Shape, offer


@known("a prompt that is already late gets only what the others leave")
def test_no_prompt_waits_much_longer_than_queue_s_in_a_passing_overload():
    ring = ModelRing(Shape(check_order=False))
    short, long = offer(ring, 42, 20, 300, 40), offer(ring, 5, 20, 1500, 40)
    ring.run(38)
    given(all(each.count == 40 for each in short + long))
    assert max(each.first - each.arrived for each in short + long) < Limits().queue_s + 1
