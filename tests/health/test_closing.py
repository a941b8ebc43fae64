"""A ring that drains or rests, beside a gateway that has not heard so."""

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.head import closing
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Done, Drain, Replace, Settled, Wait
from ringserve.protocol.sessions import DRAIN_S, RETURN_S, Ended, Open
from tests.gateway.rig import DRAINING, SERVING, Rig, begun, load
from tests.loader.scenes import Answering
from tests.loader.world import plan
from tests.safeguards.rig import GATEWAY, RING, Leader, assignment

LEAVING = {
    "drains": {"states": {"east": RingState.DRAINING}},
    "rests": {"resting": frozenset({"east"})},
}


def tell(agent, sequence, **changes):
    known = assignment(agent.hosts, RING, sequence=sequence)
    agent.call("assign", replace(known, loads=(replace(known.loads[0], **changes),)))


def takes_all_after_a_while(agent):
    for _ in range(12):
        agent.heartbeat()
        agent.run_stage()
    return not agent.head.report(True, agent.now).closed


def is_taken(agent, session, **fields):
    tokens = np.arange(4, dtype="<u4").tobytes()
    request = Open(RING, session, bytes(16), "t", tokens, Options(9), **fields)
    agent.call("from_gateway", GATEWAY, request)
    return not agent.take(Ended)


@pytest.mark.parametrize("how", LEAVING)
def test_an_empty_head_that_leaves_closes_to_all_but_replays_trials_and_newer_assignments(how):
    agent = Leader()
    assert takes_all_after_a_while(agent)
    tell(agent, 5, **LEAVING[how])
    assert not takes_all_after_a_while(agent) and agent.head.drained
    assert not is_taken(agent, 1, in_service_at=4)
    assert is_taken(agent, 2, in_service_at=4, generated=1)
    assert not is_taken(agent, 3, in_service_at=0)
    assert is_taken(agent, 6, purpose="trial")
    assert not agent.head.drained
    assert is_taken(agent, 4, in_service_at=6)
    tell(agent, 7)
    assert is_taken(agent, 5, in_service_at=4)


def test_a_head_stays_open_while_it_has_a_session():
    agent = Leader()
    tell(agent, 5, **LEAVING["drains"])
    assert is_taken(agent, 1, in_service_at=4)
    assert takes_all_after_a_while(agent)


def test_a_head_says_how_long_it_has_drained():
    agent = Leader()
    takes_all_after_a_while(agent)
    began = agent.now
    tell(agent, 5, **LEAVING["drains"])
    takes_all_after_a_while(agent)
    assert agent.head.report(True, agent.now).drained_s == pytest.approx(agent.now - began)


def test_a_busy_head_closes_in_the_end_but_is_not_finished():
    door = closing.Closing()
    door.assigned(5, leaving=True)
    door.tick(DRAIN_S - 1, owes=True)
    assert not door.closed
    door.tick(1, owes=True)
    assert door.closed and not door.is_finished(owes=True)


def test_a_head_that_has_just_recovered_waits_for_its_streams_to_return():
    door = closing.Closing()
    door.tick(60, owes=True)
    door.assigned(5, leaving=True)
    for served_s in 0, RETURN_S - 0.5:
        door.tick(served_s, owes=False)
        assert not door.closed
    door.tick(0.5, owes=False)
    assert door.is_finished(owes=False)


def test_a_gateway_says_whether_it_takes_the_ring_to_be_in_service():
    rig = Rig(load(1, a=SERVING))
    _, first = begun(rig)
    rig.assign(load(1, a=DRAINING))
    rig.hear(Ended(first.ring, first.session, "lost"))
    rig.report(1, "a")
    assert [each.in_service_at for each in rig.opens] == [1, 0]


class Closing(Answering):
    """Its heads close once they have heard that their ring leaves, and `may_close`."""

    may_close = False

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        return stages, tuple(replace(r, drained=r.drained and self.may_close) for r in reports)


@pytest.mark.parametrize("how", LEAVING)
def test_beside_a_silent_gateway_a_ring_is_idle_only_once_its_head_has_closed(how):
    world = Closing("h1", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].cut_from_loader = True
    world.run(4)
    if how == "drains":
        waiting = world.begin(Wait(world.save(plan("b", {"east": "h1"})).generation))
    else:
        waiting = world.begin(Drain(("h1",), force=True))
    assert world.answer(waiting, 30) is None
    world.may_close = True
    assert world.answer(waiting, 10) == (Settled(2) if how == "drains" else Done())


def test_a_closed_head_finishes_a_silent_gateway_s_answers_however_long_they_are():
    world = Closing("h1", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].cut_from_loader = world["h1"].busy = world.may_close = True
    world.run(4)
    waiting = world.begin(Wait(world.save(plan("b", {"east": "h1"})).generation))
    assert world.answer(waiting, DRAIN_S + 30) is None
    world["h1"].busy = False
    assert world.answer(waiting, 10) == Settled(2)


def test_a_replaced_head_finishes_a_silent_gateway_s_answers_however_long_they_are():
    world = Answering("h1 h2", "g1")
    world.load(plan("a", {"east": "h1"}))
    world["g1"].cut_from_loader = world["h1"].busy = True
    world.run(4)
    waiting = world.begin(Replace("h1", "h2"))
    assert world.answer(waiting, DRAIN_S + 30) is None
    world["h1"].busy = False
    assert world.answer(waiting, 10) == Done()
