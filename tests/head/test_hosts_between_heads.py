"""A host passes on what two heads that share its stages have to tell each other."""

import pytest
from msgspec.structs import replace

from ringserve.head.handover import bitmap_of
from ringserve.host.stage.messages import Done, Ready
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Claim, Heartbeat, Lane
from tests.head.ring import Pipeline
from tests.safeguards.moving import draining
from tests.safeguards.rig import EPOCH, MOVED, RING, Follower, assignment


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


def beside(agent, head):
    """Open an epoch of a second generation, which has this first host."""
    newer = RingId(8, 99, "east")
    known = assignment(f"{head} h2 h3", newer, sequence=2)
    old = assignment("h1 h2 h3", RING).loads
    agent.call("assign", SIGNER.sign(replace(known, loads=old + known.loads, seal=None)))
    agent.call("stage_said", newer, 1, Ready())
    for number, after in enumerate([None, (1, 1)], 1):
        agent.call("from_peer", head, Heartbeat(newer, (1, number), after))
    agent.arrive(0, ring=newer, probe=True, host=head)
    return newer


@pytest.mark.parametrize("head", ["h1", "h7"])
def test_a_head_hears_of_the_prefill_of_a_head_on_another_host(agent, head):
    newer = beside(agent, head)
    assert not agent.heartbeat().has_strangers
    agent.arrive(0, ring=newer, lane=Lane.PREFILL, host=head)
    assert agent.heartbeat().has_strangers == (head == "h7")
    for _ in ("the probe", "the prefill"):
        agent.call("stage_said", newer, 1, Done(0.001, [[]]))
    assert not agent.heartbeat().has_strangers


def gap_beside(has_strangers):
    """The mean gap of some streams, whose head hears this function of the time."""
    ring = Pipeline(4, step_s=0.008)
    heard = ring.head.heartbeat_returned
    ring.head.heartbeat_returned = lambda heartbeat, *rest: heard(
        replace(heartbeat, has_strangers=has_strangers(ring.now)), *rest
    )
    streams = [ring.ask(10, 100) for _ in range(60)]
    ring.run_dry()
    assert all(each.good for each in streams)
    return (streams[0].times[-1] - streams[0].times[0]) / 99


def test_decode_then_takes_only_the_time_that_keeps_its_streams_on_target():
    assert gap_beside(lambda now: False) < 0.06 < 0.15 < gap_beside(lambda now: True)


def test_one_short_prompt_of_another_head_slows_no_stream_for_long():
    assert gap_beside(lambda now: now % 2 < 0.25) < 0.06
