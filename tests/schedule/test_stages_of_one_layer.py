"""Prefill pauses only between layers."""

from statistics import mean

from tests.schedule.model_ring import ModelRing, Shape, offer


def good_share(layers):
    cost = {"batch_ms": 8 / layers, "row_us": 40 / layers, "wire_us": 13.7}
    ring = ModelRing(Shape(layers=(layers,) * 12, check_order=False, **cost))
    requests = offer(ring, 28, 20, 400, 40)
    ring.run(32)
    return mean(each.good for each in requests)


def test_a_ring_of_one_slow_layer_a_stage_is_on_time_as_one_of_eight_quick_ones_is():
    assert good_share(8) > 0.95
    assert good_share(1) > 0.95
