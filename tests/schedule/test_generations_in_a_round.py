"""Two generations' microbatches go round together, and leave one long gap for prefill."""

import statistics

from tests.schedule.model_ring import ModelRing, Shape, offer


def test_generations_close_up_again_after_each_stall_of_their_head():
    """If stages forecast each generation by itself, every round loses twice as much."""
    ring = ModelRing(Shape(wire_us=13.7, hop_ms=0.4, jitter_ms=0.3, tick_ms=20, check_order=False))
    ring.load(2)
    ring.run(2)
    for number in range(660):
        ring.ask(1, 500, generation=1 + (number >= 200))
    ring.run(2)
    old, new = offer(ring, 4, 16, 400, 1), offer(ring, 22, 16, 400, 1, generation=2)
    ring.run(6)
    lost_s = []
    for _ in range(10):
        ring.run(1)
        lost_s.append(ring.plan.conditions.jitter_s)
    ring.run(3)
    assert statistics.mean(lost_s) < 0.0055
    assert statistics.mean(each.good for each in old + new) > 0.95


def test_a_generation_that_cannot_fill_a_microbatch_does_not_lead_the_round():
    ring = ModelRing(Shape(wire_us=13.7, hop_ms=0.4, check_order=False))
    ring.load(2)
    old = [ring.ask(1, 500) for _ in range(95)]
    ring.run(2)
    new = [ring.ask(1, 500, generation=2) for _ in range(660)]
    offer(ring, 30, 8, 400, 1, generation=2)
    ring.run(6)
    assert len(old) < ring.plan.layout.microbatch_rows < 2 * len(old)
    while ring.now > old[0].last + 0.001:
        ring.run(0.001)
    assert ring.now - max(each.last for each in new) < 0.03, "the old streams came back first"
