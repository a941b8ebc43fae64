"""Prefill pauses only between layers."""

from statistics import mean

from ringserve.head.schedule.budget import Budget
from ringserve.head.schedule.costs import RingCosts
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import StageCost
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


def test_quick_stages_whose_rows_look_free_keep_no_prefill_waiting():
    def is_coarse(fixed_s, row_s):
        costs = [StageCost(index, fixed_s, row_s, 0, 0, 10e-6) for index in range(12)]
        return Budget(RingCosts(costs, [1] * 12), Limits()).is_coarse

    assert is_coarse(8e-3, 40e-6) and not is_coarse(1.5e-3, 1e-6)
