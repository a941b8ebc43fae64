"""A timetable may remember a retired head's last step for as long as the agent runs."""

import gc
import weakref

from ringserve.head.work import Work
from tests.safeguards.rig import RETIRED, RING, Leader


def test_a_retired_head_keeps_no_later_one_alive():
    agent = Leader()
    remembered, later = agent.head.work.shares, Work(8).shares
    remembered.meet([later], agent.now)
    agent.assign(sequence=2, tombstones=RETIRED)
    later = weakref.ref(later)
    gc.collect()
    assert later() is None


def test_a_retired_head_frees_its_index_of_the_cache():
    agent = Leader()
    agent.open(1, list(range(200)))
    agent.finish()
    cache = weakref.ref(agent.head.work.cache)
    gc.disable()
    try:
        agent.assign(sequence=2, tombstones=RETIRED)
        agent.call("stage_exited", RING, 0)
        del agent.head, agent.member, agent.stage
        agent.out.clear()
        agent.sent.clear()
        assert cache() is None
    finally:
        gc.enable()
