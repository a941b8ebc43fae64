"""Plans from costs that noise has spoilt."""

from ringserve.head.schedule.costs import RingCosts
from ringserve.head.schedule.planner import Planner, Workload
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import StageCost


def test_a_stage_whose_rows_look_free_sets_no_absurd_target():
    costs = [StageCost(index, 0.008, 40e-6, 0, 0, 1e-4 * (index % 2)) for index in range(12)]
    costs[3] = StageCost(3, 0.08, 5e-7, 0)
    ring = RingCosts(costs, [8] * 12)
    plan = Planner().plan(ring, Limits(), Workload([300]), 0)
    assert plan.target_s < 5
    assert ring.most_rows_per_s <= 25_000
