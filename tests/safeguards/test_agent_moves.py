"""One agent's part when stages of its ring move to another host, and when generations overlap."""

from itertools import count

import pytest
from msgspec.structs import replace

from ringserve.host.agent import instructions as do
from ringserve.host.stage.messages import Done, NearlyDone, NotStarted, Ready
from ringserve.proof.plans import ring
from ringserve.protocol.fence import Move, Refused, RingId, Tombstones
from ringserve.protocol.ring import Heartbeat, Lane
from ringserve.protocol.signing import refusal
from tests.safeguards.moving import changed, draining
from tests.safeguards.rig import EPOCH, LAPSE_S, MOVED, RING, Agent, Follower, Leader, assignment


def moved_to(hosts):
    known = assignment(hosts, RING, sequence=2)
    move = Move(RING.generation, RING.ring, 1, tuple(hosts.split()))
    load = replace(known.loads[0].load, placements={RING.ring: 1})
    return changed(known, Tombstones(moves=frozenset({move})), load=load)


def reported(agent):
    agent.call("send_status")
    return [(stage.ring, stage.state) for stage in agent.take(do.ToLoader)[-1].status.stages]


@pytest.fixture
def agent():
    return Follower()


def test_a_stage_that_stays_keeps_its_process_but_not_its_lease(agent):
    agent.call("assign", moved_to("h1 h2 h7"))
    assert not agent.take(do.KillStage) + agent.take(do.StartStage) + agent.take(do.CloseRing)
    assert agent.take(do.SetLease) == [do.SetLease(RING, 0)]
    assert agent.take(do.Connect)[-1].row_peers == {"h7"}
    assert reported(agent) == [(MOVED, "suspended")]
    agent.hear(Heartbeat(MOVED, (1, 1), None))
    assert agent.take(Heartbeat)
    agent.hear(Heartbeat(MOVED, (1, 2), (1, 1)))
    agent.arrive(0, ring=MOVED, epoch=EPOCH + 1, probe=True)
    assert agent.take(do.RunStep)


def test_a_step_of_the_old_placement_goes_no_further(agent):
    agent.arrive(1)
    agent.call("assign", moved_to("h1 h2 h7"))
    agent.finish()
    assert not agent.sent


def test_the_old_placement_is_refused_with_proof_of_the_move(agent):
    known = moved_to("h7 h2 h3")
    agent.call("assign", known)
    assert agent.heartbeat() is None
    assert [each.notice for each in agent.take(Refused)] == list(known.notices)


def test_a_replaced_host_stops_its_stages_on_a_peers_word(agent):
    agent.hear(refusal(moved_to("h1 h7 h3"), RING))
    assert agent.take(do.SetLease) == [do.SetLease(RING, 0)]
    assert agent.take(do.KillStage) == [do.KillStage(RING, 1)]
    agent.call("stage_exited", RING, 1)
    agent.assign(RING, term=9, sequence=9)
    assert not agent.take(do.StartStage)


def test_a_host_that_stays_keeps_its_stages_on_a_peers_word(agent):
    agent.hear(refusal(moved_to("h1 h2 h7"), RING))
    assert not agent.take(do.KillStage)
    assert agent.heartbeat() is None
    agent.call("assign", moved_to("h1 h2 h7"))
    assert not agent.take(do.StartStage)
    assert [member.id for member in agent.core.members] == [MOVED]


@pytest.mark.parametrize("moves", [True, False])
def test_an_incoming_stage_loads_ahead_and_runs_nothing(moves):
    agent = Agent("h2", "h1 h2 h3")
    incoming = {RING.ring: ring(RING.ring, "h1 h2 h2", 12)}
    agent.call("assign", changed(assignment("h1 h2 h3", RING, sequence=2), incoming=incoming))
    assert [start.index for start in agent.take(do.StartStage)] == [2]
    agent.call("stage_said", RING, 2, Ready())
    assert reported(agent) == [(RING, "suspended"), (MOVED, "suspended")]
    agent.call(
        "assign", moved_to("h1 h2 h2") if moves else assignment("h1 h2 h3", RING, sequence=3)
    )
    assert not agent.take(do.StartStage)
    assert agent.take(do.KillStage) == ([] if moves else [do.KillStage(RING, 2)])


def test_a_draining_placement_runs_on_but_opens_no_new_epoch(agent):
    draining(agent)
    assert agent.take(do.Connect)[-1].row_peers == {"h3", "h7"}
    agent.arrive(0, ring=MOVED, probe=True)
    agent.finish()
    agent.arrive(1)
    agent.finish()
    agent.arrive(0, epoch=EPOCH + 1, probe=True)
    assert [step.buffers[0].batch.ring for step in agent.take(do.RunStep)] == [MOVED, RING]


def test_the_new_head_hears_what_the_draining_one_keeps(agent):
    numbers = count(10)

    def taken(keeps, upstream=b""):
        agent.hear(Heartbeat(RING, (1, next(numbers)), None, keeps=keeps))
        agent.hear(Heartbeat(MOVED, (1, next(numbers)), None, taken=upstream))
        return agent.take(Heartbeat)[-1].taken

    draining(agent)
    assert taken(None) is None
    assert taken((EPOCH, b"\1")) == b"\1"
    assert taken((EPOCH, b"\1"), upstream=b"\2\4") == b"\3\4"
    assert taken((EPOCH, b"\1"), upstream=None) is None
    assert taken((0, b"")) == b""
    agent.arrive(1)
    assert not agent.take(do.RunStep), "its blocks have been given away"


@pytest.mark.parametrize("answer", [NotStarted(True), Done(0, [], paused=True, is_background=True)])
@pytest.mark.parametrize("leaves", [False, True], ids=["epoch closed", "placement left"])
def test_a_step_keeps_its_blocks_from_the_new_head_until_its_stage_answers(agent, leaves, answer):
    def taken(number):
        agent.hear(Heartbeat(MOVED, (1, number), None))
        return agent.take(Heartbeat)[-1].taken

    draining(agent)
    agent.arrive(0, ring=MOVED, probe=True)
    agent.finish()
    agent.stage.cost.fixed_s, agent.stage.cost.row_s = 0.05, 1e-5
    agent.arrive(0, lane=Lane.PREFILL)
    step = agent.take(do.RunStep)[-1]
    if leaves:
        agent.call("assign", moved_to("h1 h2 h7"))
    else:
        agent.call("row_link_changed", "h3", True, False)
    assert taken(10) is None
    assert agent.take(do.StopStep) == [do.StopStep(step.background)]
    agent.say(answer)
    assert taken(11) == b""


@pytest.mark.parametrize("is_gone", [False, True], ids=["a pause", "its head is gone"])
def test_a_draining_placement_is_given_up_only_once_the_new_one_goes_on_alone(agent, is_gone):
    draining(agent)
    agent.arrive(0, ring=MOVED, probe=True)
    agent.finish()
    agent.heartbeat(keeps=(EPOCH, b"\1"))
    agent.now += LAPSE_S
    for _ in range(20):
        agent.tick()
    for number in range(3, 8):
        agent.hear(Heartbeat(MOVED, (1, number), (1, number - 1)))
        agent.tick()
        if number > 4 and not is_gone:
            agent.heartbeat(agent.heartbeat(keeps=(EPOCH, b"\1")).id, keeps=(EPOCH, b"\1"))
    agent.hear(Heartbeat(MOVED, (1, 8), None))
    assert agent.take(Heartbeat)[-1].taken == (b"" if is_gone else b"\1")


def test_a_generation_waits_for_the_other_to_leave_the_device(agent):
    newer = RingId(8, 5, RING.ring)
    agent.assign(RING, newer, sequence=2)
    agent.call("stage_said", newer, 1, Ready())
    agent.hear(Heartbeat(newer, (1, 1), None))
    agent.hear(Heartbeat(newer, (1, 2), (1, 1)))
    agent.arrive(1)
    agent.arrive(0, ring=newer, probe=True)
    assert [step.ring for step in agent.take(do.RunStep)] == [RING]
    agent.say(NearlyDone(9))
    assert [(step.ring, step.after) for step in agent.take(do.RunStep)] == [(newer, [9])]


def test_a_draining_placement_that_a_recovery_puts_back_in_force_opens_epochs_again(agent):
    draining(agent)
    agent.arrive(0, ring=MOVED, epoch=EPOCH + 1, probe=True)
    agent.finish()
    agent.assign(RING, term=9, sequence=9)
    agent.out.clear()
    agent.renew()
    agent.arrive(0, epoch=EPOCH + 2, probe=True)
    assert agent.take(do.RunStep)


def test_a_head_whose_hand_over_was_lost_with_the_store_serves_again():
    agent = Leader()
    known = assignment("h7 h2", RING, sequence=2)
    load = replace(known.loads[0].load, placements={RING.ring: 1})
    outgoing = {RING.ring: ring(RING.ring, "h1 h2", 12)}
    agent.call("assign", changed(known, load=load, outgoing=outgoing))
    agent.assign(RING, term=9, sequence=9)
    agent.recover()
    agent.open(1, [1, 2, 3])
    assert len(agent.finish()) == 3
