"""A timetable may remember a retired head's last step for as long as the agent runs."""

import gc
import weakref

from ringserve.head.work import Work
from tests.safeguards.rig import RETIRED, Leader


def test_a_retired_head_keeps_no_later_one_alive():
    agent = Leader()
    remembered, later = agent.head.work, Work(8)
    remembered.meet([later], agent.now)
    agent.assign(sequence=2, tombstones=RETIRED)
    later = weakref.ref(later)
    gc.collect()
    assert later() is None
