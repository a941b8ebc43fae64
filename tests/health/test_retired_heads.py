"""A head that has retired leaves nothing behind in its agent."""

import gc
import weakref

from tests.safeguards.rig import RETIRED, RING, Leader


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
