"""Bounds that the head once kept. The tests of the same scenes elsewhere have looser ones."""

from ringserve.protocol.plan.schema import Limits
from tests.head.closed_loops import slow_ring
from tests.known.marks import given, known
from tests.schedule.model_ring import ModelRing, Shape, offer


@known("each lift of an overload lets in prompts that are then late")
def test_lifting_a_true_overload_makes_under_3_percent_of_prompts_late():
    ring = slow_ring()
    requests = ring.offer(14, 200, 200, 5)
    ring.run(220)
    taken = [each for each in requests[len(requests) // 8 :] if not each.ended]
    given(0.97 * len(taken) > 600)
    assert sum(each.on_time for each in taken) > 0.97 * len(taken)


@known("a prompt that is already late gets only what the others leave")
def test_no_prompt_waits_much_longer_than_queue_s_in_a_passing_overload():
    ring = ModelRing(Shape(check_order=False))
    short, long = offer(ring, 42, 20, 300, 40), offer(ring, 5, 20, 1500, 40)
    ring.run(38)
    given(all(each.count == 40 for each in short + long))
    assert max(each.first - each.arrived for each in short + long) < Limits().queue_s + 1
