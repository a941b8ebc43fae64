"""A stage that waits for a processor has not hung."""

import os

import pytest

from ringserve.host.agent.core import TICK_S
from ringserve.host.agent.supervisor import MAX_EXCUSED_S
from ringserve.system import processor
from tests.safeguards.rig import Follower


def seconds_until_overdue(*, share, is_runnable):
    agent = Follower()
    agent.tick()
    agent.arrive(1)
    for ticks in range(1, 1000):
        agent.stage.scheduled(share * ticks * TICK_S, is_runnable)
        agent.tick()
        if agent.stage.overdue_s:
            return ticks * TICK_S
    pytest.fail("it was never overdue")


@pytest.mark.parametrize(("share", "more_s"), [(0, MAX_EXCUSED_S), (0.02, MAX_EXCUSED_S), (1, 0)])
def test_only_waits_for_a_processor_give_a_step_more_time_and_not_for_ever(share, more_s):
    asleep_s = seconds_until_overdue(share=0, is_runnable=False)
    found_s = seconds_until_overdue(share=share, is_runnable=True)
    assert found_s == pytest.approx(asleep_s + more_s, abs=TICK_S)


def test_a_process_that_runs_is_told_from_one_that_has_gone():
    assert processor.ran_s(os.getpid()) > 0 and processor.is_runnable(os.getpid())
    assert processor.ran_s(2**30) == 0 and not processor.is_runnable(2**30)
