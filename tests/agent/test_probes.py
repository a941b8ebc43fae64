"""New stages are timed in one lap of the ring, and not in two."""

import msgspec
import pytest

from ringserve.agent import instructions as do
from ringserve.protocol.ring import Alarm, Heartbeat, Lane, StageCost
from tests.safeguards.rig import EPOCH, RING, Follower, Leader

UNTIMED = StageCost(0, 0, 0, 0).pack() + StageCost(1, 0, 0, 0).pack()
PROBES = [(Lane.DECODE, 1), (Lane.PREFILL, 1), (Lane.PREFILL, 64), (Lane.DECODE, 64)]


def away(agent):
    agent.run_stage()
    return [(fill.buffer.batch.lane, fill.buffer.batch.rows) for fill in agent.away]


@pytest.fixture
def agent():
    """A head with no epoch."""
    agent = Leader()
    agent.finish()
    agent.hear(Alarm(RING, agent.head.epoch.number))
    return agent


def test_all_timing_probes_leave_before_the_first_is_back(agent):
    agent.heartbeat(costs=UNTIMED)
    assert away(agent) == PROBES


def test_the_first_probe_goes_alone_in_a_ring_with_an_older_agent(agent):
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(agent.send_heartbeat()))
    del fields["opener_leads"]
    forwarded = msgspec.msgpack.encode(fields | {"costs": UNTIMED})
    agent.hear(msgspec.msgpack.decode(forwarded, type=Heartbeat))
    assert away(agent) == PROBES[:1]
    agent.give_back()
    assert away(agent) == PROBES[1:]


def test_no_probe_overtakes_the_one_that_opens_its_epoch():
    agent = Follower()
    agent.arrive(1)  # It keeps the stage busy, so both probes wait.
    opener = agent.arrive(0, epoch=EPOCH + 1, probe=True)
    second = agent.arrive(0, epoch=EPOCH + 1, lane=Lane.PREFILL, probe=True)
    agent.take(do.RunStep)
    for _ in range(3):
        agent.finish()
    assert agent.sent == [opener, second]
