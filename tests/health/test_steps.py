"""Which of a stage's steps its agent reports as having stood still."""

import asyncio

import pytest
from msgspec.structs import replace

from ringserve.host.stage.messages import Done, Run
from ringserve.protocol.ring import Lane
from tests.agent.supervised import RING, Stage
from tests.safeguards.rig import Follower


@pytest.mark.parametrize(
    ("lane", "cost_s", "seconds", "stalled_s"),
    [
        (Lane.DECODE, 0.005, 0.085, 0.08),
        (Lane.DECODE, 0.005, 0.9, 0.25),
        (Lane.DECODE, 0.005, 0.025, 0),
        (Lane.DECODE, 0.05, 0.14, 0),
        (Lane.PREFILL, 0.005, 0.085, 0),
    ],
)
def test_only_a_decode_step_far_over_its_cost_has_stood_still(lane, cost_s, seconds, stalled_s):
    agent = Follower()
    agent.stage.recall_cost(cost_s, 1e-9, 0)
    agent.arrive(1 if lane is Lane.DECODE else 0, lane=lane)
    agent.say(Done(seconds, [[]]))
    assert agent.stage.status(0, leased=True).stalled_s == stalled_s


def test_sampling_counts_for_the_schedule_and_not_against_the_host():
    agent = Follower()
    agent.stage.recall_cost(0.005, 1e-9, 0)
    for number in range(1, 7):
        agent.arrive(number)
        agent.say(Done(0.085, [[]], sampling_s=0.08))
    status = agent.stage.status(0, leased=True)
    assert (status.fixed_s, status.stalled_s) == (pytest.approx(0.005, rel=0.01), 0)
    assert agent.stage.cost.fixed_s == pytest.approx(0.085, rel=0.01)


def test_a_stage_that_wakes_late_for_a_step_has_stood_still():
    stage = Stage()
    stage.step([0])
    done = asyncio.run(stage.core.run(Run(RING, 2, [], 1, sent_at=stage.now() - 0.04)))
    agent = Follower()
    agent.stage.recall_cost(0.005, 1e-9, 0)
    agent.arrive(1)
    agent.say(replace(done, seconds=0.005, tokens=[[]]))
    assert agent.stage.status(0, leased=True).stalled_s == 0.04
