"""The agent's fence, alone: in a cluster the stage's and the gateway's hide it."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.host.agent import instructions as do
from ringserve.host.agent.core import AgentCore
from ringserve.host.stage.messages import Failed
from ringserve.protocol.fence import Refused
from ringserve.protocol.ring import Heartbeat
from ringserve.protocol.sessions import Ended
from ringserve.protocol.signing import Signer
from tests.safeguards.rig import (
    MOVED,
    OTHER_LOAD,
    RETIRED,
    RING,
    SIGNER,
    Follower,
    Leader,
    assignment,
    retirement,
)


@pytest.fixture
def agent():
    return Follower()


def test_a_host_of_another_ring_is_refused(agent):
    agent.call("from_peer", "h9", Heartbeat(RING, (1, 99), None))
    assert agent.take(Refused) == [Refused(RING)]
    assert not agent.take(Heartbeat)


def test_a_message_of_another_load_is_refused(agent):
    agent.hear(Heartbeat(OTHER_LOAD, (1, 50), None))
    assert agent.take(Refused) == [Refused(OTHER_LOAD)]
    assert not agent.take(Heartbeat)


def test_a_message_of_another_placement_is_refused(agent):
    agent.hear(Heartbeat(MOVED, (1, 50), None))
    assert agent.take(Refused) == [Refused(MOVED)]
    assert not agent.take(Heartbeat)


def test_a_batch_of_another_placement_reaches_no_stage(agent):
    agent.arrive(1, ring=MOVED)
    assert not agent.take(do.RunStep)
    assert agent.take(Refused) == [Refused(MOVED)]
    agent.arrive(1)
    assert agent.take(do.RunStep)


def test_only_the_host_before_may_send_rows(agent):
    buffer = agent.arrive(1, host="h3")
    assert not agent.take(do.RunStep)
    assert agent.take(do.Free) == [do.Free(RING, buffer)]


def test_a_machine_that_lost_its_name_may_open_no_link_for_rows(agent):
    agent.core.known.addresses["h1"] = "new:1"
    assert agent.core.accepts_rows("h1", "new:1")
    assert not agent.core.accepts_rows("h1", "old:1")


def test_a_peers_news_of_retirement_kills_the_stage_and_goes_to_the_loader(agent):
    agent.hear(retirement(RING))
    assert agent.take(do.KillStage) == [do.KillStage(RING, 1)]
    assert agent.take(do.Rejoin)
    assert agent.take(do.Store)[-1].known.tombstones.covers(RING)


def test_any_other_refusal_disturbs_nothing(agent):
    earlier = retirement(replace(RING, generation=6)).notice
    for refusal in (
        Refused(RING),
        retirement(OTHER_LOAD),
        retirement(RING, Signer(Ed25519PrivateKey.generate())),
        Refused(RING, notice=earlier),
        Refused(RING, notice=replace(earlier, last=7)),
    ):
        agent.hear(refusal)
    assert not agent.take(do.KillStage)


def test_retirement_ends_the_lease_and_the_stage_and_is_passed_on(agent):
    agent.assign(sequence=2, tombstones=RETIRED)
    assert agent.take(do.SetLease) == [do.SetLease(RING, 0)]
    assert agent.take(do.KillStage) == [do.KillStage(RING, 1)]
    assert agent.heartbeat() is None
    assert [each.notice for each in agent.take(Refused)] == list(agent.core.known.notices)


def test_a_start_that_comes_after_its_tombstone_starts_nothing(agent):
    agent.assign(sequence=2, tombstones=RETIRED)
    agent.call("stage_exited", RING, 1)
    agent.assign(RING, term=9, sequence=9)
    assert not agent.take(do.StartStage)


@pytest.mark.parametrize(("term", "sequence"), [(3, 4), (2, 9)])
def test_an_older_assignment_stops_nothing(agent, term, sequence):
    agent.assign(RING, term=3, sequence=5)
    agent.assign(term=term, sequence=sequence)
    assert not agent.take(do.KillStage)


def test_a_restarted_agent_starts_nothing_on_its_disks_word():
    known = assignment("h1 h2", RING)
    core = AgentCore("h2", 1, known)
    core.tick(100)
    assert do.StartStage not in map(type, core.out)
    core.assign(known, 101)
    assert do.StartStage in map(type, core.out)


def test_a_ring_that_is_assigned_again_waits_for_its_old_process(agent):
    agent.assign(sequence=2)
    agent.assign(RING, sequence=3)
    assert not agent.take(do.StartStage)
    agent.call("stage_exited", RING, 1)
    agent.tick()
    assert agent.take(do.StartStage)


def test_a_retired_stage_is_reported_until_its_process_is_gone(agent):
    agent.assign(sequence=2, tombstones=RETIRED)
    agent.call("send_status")
    assert [stage.state for stage in agent.take(do.ToLoader)[-1].status.stages] == ["stopping"]
    agent.call("stage_exited", RING, 1)
    assert not agent.take(do.ToLoader)[-1].status.stages


def test_an_assignment_is_acknowledged_only_once_it_is_stored(agent):
    agent.assign(sequence=2, tombstones=RETIRED)
    assert [store.known.sequence for store in agent.take(do.Store)] == [2]
    agent.call("send_status")
    assert agent.take(do.ToLoader)[-1].status.sequence < 2
    agent.call("stored", 2, "")
    assert agent.take(do.ToLoader)[-1].status.sequence == 2


def test_a_stage_that_refuses_its_step_is_stopped(agent):
    agent.arrive(1)
    agent.say(Failed("it was handed a batch of another generation"))
    assert agent.take(do.KillStage) == [do.KillStage(RING, 1)]


def test_a_retired_head_tells_its_gateways():
    agent = Leader()
    agent.open(1, range(5))
    agent.assign(sequence=2, tombstones=RETIRED)
    assert agent.take(Refused) == [retirement(RING)]
    assert agent.take(Ended) == [Ended(RING, 1, "lost")]


def test_a_retirement_from_a_halted_loader_starts_no_stage_of_a_restarted_agent():
    core = AgentCore("h2", 1, assignment("h1 h2 h3", RING))
    core.held(SIGNER.notices(((99, 99),)), 0)
    stored, _ = core.out
    assert not core.rings and not stored.is_in_force
    assert [type(order).__name__ for order in core.out] == ["Store", "Rejoin"]
    assert stored.known.tombstones.covers_generation(99)
