"""A host passes on what two heads that share its stages have to tell each other."""

import pytest

from ringserve.head.handover import bitmap_of
from ringserve.protocol.ring import Claim, Heartbeat
from tests.safeguards.moving import draining
from tests.safeguards.rig import EPOCH, MOVED, RING, Follower


@pytest.fixture
def agent():
    return Follower()


@pytest.mark.parametrize("leaves", [None, 30])
def test_the_new_head_hears_who_drains_and_the_old_one_what_it_may_keep(agent, leaves):
    draining(agent)
    keeps = EPOCH, bitmap_of([0], range(100))
    claims = (Claim("a", 1, 90),)
    agent.hear(Heartbeat(RING, (1, 10), None, keeps=keeps, claims=claims))
    agent.hear(Heartbeat(MOVED, (1, 11), None, leaves=leaves))
    agent.hear(Heartbeat(RING, (1, 12), None, keeps=keeps, claims=claims))
    *_, new, old = agent.take(Heartbeat)
    assert (new.drainers, new.may_keep) == (claims, None)
    assert (old.drainers, old.may_keep) == ((), leaves)
