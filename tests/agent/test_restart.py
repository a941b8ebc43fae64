"""A node cannot tell its own disk from an old copy, which could revive a retired generation."""

from random import Random

from ringserve.gateway.core import Gateway
from tests.gateway.rig import LIMITS, SERVING, Rig, load
from tests.safeguards import rig


def test_a_restarted_agent_starts_no_stage_until_a_loader_has_answered():
    known = rig.assignment("h1 h2 h3", rig.RING)
    agent = rig.AgentCore("h2", 1, known)
    for tick in range(240):
        agent.tick(tick * rig.TICK_S)
    assert not agent.rings
    agent.assign(known, 240 * rig.TICK_S)
    assert list(agent.rings) == [rig.RING]


def test_a_restarted_gateway_refuses_requests_until_a_loader_has_answered():
    restarted = Rig()
    restarted.core = Gateway(restarted.now, Random(0), Rig(load(1, a=SERVING)).core.rings.known)
    client = restarted.ask()
    restarted.wait(LIMITS.queue_s + 1)
    assert "has not reached a loader" in str(client.error) and not restarted.core.healthy
    restarted.assign(load(1, a=SERVING))
    restarted.ask()
    assert restarted.core.healthy and len(restarted.opens) == 1
