"""When a drain ends, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.loader.drains import UNHEARD_S
from ringserve.plan.schema import Limits
from ringserve.protocol.control import AgentStatus
from ringserve.protocol.operator import Done, Drain, Replace, Settled, Wait
from tests.loader.world import World, plan, why

STALL_S = Limits().stall_s
EAST = {"east": "h1 h2"}


class Answering(World):
    """Its heads complete rows, until they are `stuck`."""

    stuck = False
    rows = 0

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        self.rows += not self.stuck
        return stages, tuple(replace(report, rows_done=self.rows) for report in reports)


def draining(gateways="g1", kind=Answering, **reload):
    world = kind("h1 h2 h3", gateways)
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    return world, world.begin(Wait(world.save(plan("b", EAST, **reload)).generation))


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_drain_lasts_while_answers_make_progress_and_no_longer(strategy):
    world, waiting = draining(strategy=strategy)
    assert world.answer(waiting, 200) is None
    world.stuck = True
    assert world.answer(waiting, STALL_S - 1) is None
    assert world.answer(waiting, 3) == Settled(2)


def test_a_drain_follows_its_answers_when_a_live_host_is_replaced():
    class Moving(Answering):
        """Only the first placement has requests, so only its head completes rows."""

        def _stages_and_reports(self, node):
            stages, reports = super()._stages_and_reports(node)
            return stages, tuple(
                replace(r, rows_done=0) if r.ring.placement else r for r in reports
            )

    world, waiting = draining(kind=Moving)
    assert world.answer(waiting, 5) is None
    world.begin(Replace("h2", "h3"))
    assert world.answer(waiting, 200) is None
    assert list(world["h2"].placements("outgoing"))
    world.stuck = True
    assert world.answer(waiting, 2 * STALL_S + 5).generation == 2


def test_a_hard_limit_cuts_answers_that_make_progress():
    world, waiting = draining(drain_s=10)
    assert world.answer(waiting, 9) is None
    assert world.answer(waiting, 2) == Settled(2)


def test_a_gateway_that_never_heard_of_the_drain_cannot_prolong_it_for_ever():
    world, waiting = draining("g1 g2")
    world["g2"].cut_from_loader = True
    world["g1"].busy = False
    assert world.answer(waiting, UNHEARD_S) is None
    assert world.answer(waiting, 15) == Settled(2)


def test_a_swap_waits_for_a_silent_host_of_the_old_ring_as_long_as_its_streams_do():
    world = Answering("h1 h2 h3")
    world.load(plan("a", EAST))
    world["g1"].busy, world["h2"].up, world.stuck = True, False, True
    swap = plan("b", {"east": "h1 h3"}, strategy="swap")
    waiting = world.begin(Wait(world.save(swap).generation))
    assert world.answer(waiting, STALL_S - 5) is None
    assert world.states()[1] == "draining"
    world["g1"].busy = False
    assert world.answer(waiting, 2) == Settled(2, unconfirmed_hosts=("h2",))


def test_maintenance_waits_for_answers_that_make_progress_and_no_longer():
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = True
    waiting = world.begin(Drain(("h2",), force=True))
    assert world.answer(waiting, 2 * STALL_S) is None
    world.stuck = True
    assert "may still be answering" in why(world.answer(waiting, STALL_S + 1))
    world["g1"].busy = False
    world.run(1)
    assert world.ask(Drain(("h2",))) == Done()


@pytest.mark.parametrize(("unheard", "seconds"), [("g1 h1 h2", STALL_S + 30), ("g1 h1 h2 h3", 300)])
def test_a_loader_that_is_cut_off_ends_no_drain_for_want_of_news(unheard, seconds):
    world, _ = draining()
    world.run(5)
    for cut in True, False:
        for name in unheard.split():
            world[name].cut_from_loader = cut
        world.run(seconds if cut else 2)
    assert world.states()[1] == "draining"


@pytest.mark.parametrize(("how", "waits"), [("reset", True), ("restart", True), ("end", False)])
def test_a_drain_gives_up_a_host_that_nothing_will_use_only_if_its_agent_has_ended(how, waits):
    world = Answering("h1 h2 h3")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h3"}, strategy="swap"))
    world.run(5)
    if how == "restart":
        last_word = AgentStatus(world.now, 0, (), (), restarting=True)
        world.core.node_said(world.now, world["h2"].link, last_word)
    world.hang_up("h2", reset=how == "reset")
    world["h2"].up = False
    world.run(20)
    assert (world.states().get(1) == "draining") == waits
