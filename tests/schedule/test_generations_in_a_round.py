"""Two generations' microbatches go round together."""

import statistics
from functools import partial

from tests.schedule.model_ring import ModelRing, Shape, offer


def test_generations_close_up_again_after_each_stall_of_their_head():
    ring = ModelRing(Shape(wire_us=13.7, hop_ms=0.4, jitter_ms=0.3, tick_ms=20, check_order=False))
    ring.load(2)
    ring.run(2)
    for number in range(660):
        ring.ask(1, 500, generation=1 + (number >= 200))
    ring.run(2)
    old, new = offer(ring, 4, 16, 400, 1), offer(ring, 22, 16, 400, 1, generation=2)
    ring.run(19)
    assert statistics.mean(each.good for each in old + new) > 0.95


def test_a_prompt_that_once_lacked_room_is_not_passed_for_ever_by_another_generations():
    """The old generation fills the shared memory, and always has a prompt waiting."""
    ring = ModelRing(Shape(wire_us=13.7, check_order=False, device_gb=48.5))
    offer(ring, 35, 14, 600, 10)
    ring.run(8)
    ring.load(2)
    while not ring.head(2).serving:
        ring.run(0.01)
    trials = [ring.ask(3, 3, generation=2, tenant="own", purpose="trial") for _ in range(96)]
    ring.run(5)
    assert ring.report(1).waiting
    assert sum(each.count == 3 for each in trials) == len(trials)


def test_a_prompt_that_may_not_start_wins_its_generation_no_turn():
    """A tenant that is slowed down has the oldest prompt, and others keep that generation busy."""
    ring = ModelRing(Shape(wire_us=13.7, check_order=False))
    ring.load(2)
    for _ in range(900):
        ring.ask(4, 400, tenant="large")
    for number in range(4):
        ring.after(2, partial(offer, ring, 7, 9, 500, 1, tenant=f"small {number}"))
    ring.after(2, partial(offer, ring, 4, 9, 100, 1, tenant="large"))
    ring.run(5)
    assert any(each.is_barred for each in ring.head(1).work.queues.waiting)
    new = offer(ring, 2, 2, 100, 1, generation=2, tenant="new")
    ring.run(6)
    assert all(each.first < each.arrived + 3 for each in new)
