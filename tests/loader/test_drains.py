"""When a drain ends, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.loader.rollout.drains import REJOIN_S, UNHEARD_S
from ringserve.protocol import operator as op
from ringserve.protocol.control import AgentStatus, GatewayStatus, RingState
from tests.loader.scenes import EAST, PAIR, STALL_S, Answering, begin, rings_of
from tests.loader.world import World, plan, why


def test_a_drain_lasts_until_the_gateway_is_done_or_the_deadline_even_across_restarts(world):
    world["g1"].busy = True
    waiting = world.begin(op.Wait(world.save(plan("b", drain_s=30)).generation))
    for _ in range(4):
        assert world.answer(waiting, 7) is None
        assert world.routes(RingState.DRAINING) == {(1, "east"), (1, "west")}
        world.restart()
    assert world.answer(waiting, 4) == op.Settled(2)


def test_a_silent_gateway_holds_a_drain_only_while_the_head_has_sessions():
    world = World(gateways="g1 g2")
    world.load(plan("a"))
    world["g2"].up, world["h1"].busy = False, True
    waiting = world.begin(op.Wait(world.save(plan("b")).generation))
    assert world.answer(waiting, 20) is None
    assert world.routes(RingState.DRAINING) == {(1, "east")}
    world["h1"].busy = False
    lease_s = plan().lease_s(plan().rings[0])
    assert world.answer(waiting, 2 * lease_s) is None, "the old ring's lease may still hold"
    assert world.answer(waiting, 1) == op.Settled(2)


def test_a_recovering_ring_is_not_idle_while_a_gateway_is_silent():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g2"].up, world["h1"].busy = False, True
    waiting = world.begin(op.Wait(world.save(plan("b", {"east": "h3 h4"})).generation))
    assert world.answer(waiting, 20) is None
    world["h2"].up = world["h1"].busy = False
    world.answer(waiting, 1.5)
    assert world.routes(RingState.DRAINING) == {(1, "east")}


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("gateways", "strategy", "waits"),
    [("g1 g2", "overlap", True), ("g1 g2", "swap", False), ("g1", "swap", True)],
)
def test_a_broken_ring_waits_for_a_silent_gateway_unless_that_prolongs_an_outage(
    gateways, strategy, waits, restarts
):
    world = World("h1 h2 h3", gateways)
    world.load(plan("a", PAIR))
    world["g1"].busy = True
    begin(world, plan("b", {"east": "h1 h3"}, strategy=strategy))
    world.set_up(False, "g1", "h2")
    if restarts:
        world.restart()
    world.run(STALL_S / 2)
    assert (world.states()[1] == "draining") == waits
    world.run(STALL_S / 2 + 3)
    assert world.states()[1] == "retired"


def test_a_swap_beside_a_dead_ring_does_not_wait_for_the_gateway_that_died_with_it():
    world, rings = World("h1 h2", "g1 g2"), {"east": "h1", "west": "h2"}
    world.load(plan("a", rings))
    gateway = world["g2"]
    status = GatewayStatus(world.now, gateway.known.sequence, requests=1, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, status)
    gateway.up = world["h2"].up = False
    begin(world, plan("b", rings, strategy="swap", dead_rings=1))
    world.run(STALL_S / 3)
    assert (2, "east", "h1") in world.placed()


def test_a_new_loader_s_drain_does_not_wait_for_a_gateway_that_had_died_idle():
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    world["g2"].up = False
    world.run(10)
    world.restart()
    begin(world, plan("b", EAST))
    world.run(STALL_S / 2)
    assert world.states()[1] == "retired"


def draining(gateways="g1", kind=Answering, **reload):
    world = kind("h1 h2 h3", gateways)
    world.load(plan("a", PAIR))
    world["g1"].busy = world["h1"].busy = True
    return world, world.begin(op.Wait(world.save(plan("b", PAIR, **reload)).generation))


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_drain_lasts_while_answers_make_progress_and_no_longer(strategy):
    world, waiting = draining(strategy=strategy)
    assert world.answer(waiting, 200) is None
    world.stuck = True
    assert world.answer(waiting, STALL_S - 1) is None
    assert world.answer(waiting, 3) == op.Settled(2)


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
    world.begin(op.Replace("h2", "h3"))
    assert world.answer(waiting, 200) is None
    assert list(world["h2"].placements("outgoing"))
    world.stuck = True
    assert world.answer(waiting, 2 * STALL_S + 5).generation == 2


def test_a_hard_limit_cuts_answers_that_make_progress():
    world, waiting = draining(drain_s=10)
    assert world.answer(waiting, 9) is None
    assert world.answer(waiting, 2) == op.Settled(2)


def test_a_gateway_and_a_head_that_never_heard_of_the_drain_cannot_prolong_it_for_ever():
    world, _ = draining("g1 g2")
    world.run(2)
    world["g2"].cut_from_loader = world["h1"].cut_from_loader = True
    world["g1"].busy = False
    world.run(UNHEARD_S - 1)
    assert world.states()[1] == "draining"
    world.run(5)
    assert world.states()[1] == "retired"


def test_a_swap_waits_for_a_silent_host_of_the_old_ring_as_long_as_its_streams_do():
    world = Answering("h1 h2 h3")
    world.load(plan("a", PAIR))
    world["g1"].busy, world["h2"].up, world.stuck = True, False, True
    swap = plan("b", {"east": "h1 h3"}, strategy="swap")
    waiting = world.begin(op.Wait(world.save(swap).generation))
    assert world.answer(waiting, STALL_S - 5) is None
    assert world.states()[1] == "draining"
    world["g1"].busy = False
    assert world.answer(waiting, REJOIN_S + 2) == op.Settled(2, unconfirmed_hosts=("h2",))


def test_maintenance_waits_for_answers_that_make_progress_and_no_longer():
    world = Answering("h1 h2")
    world.load(plan("a", PAIR))
    world["g1"].busy = True
    waiting = world.begin(op.Drain(("h2",), force=True))
    assert world.answer(waiting, 2 * STALL_S) is None
    world.stuck = True
    assert "may still be answering" in why(world.answer(waiting, STALL_S + 1))
    world["g1"].busy = False
    world.run(1)
    assert world.ask(op.Drain(("h2",))) == op.Done()


@pytest.mark.parametrize(("unheard", "seconds"), [("g1 h1 h2", STALL_S + 30), ("g1 h1 h2 h3", 300)])
def test_a_loader_that_is_cut_off_ends_no_drain_for_want_of_news(unheard, seconds):
    world, _ = draining()
    world.run(5)
    for cut in True, False:
        for name in unheard.split():
            world[name].cut_from_loader = cut
        world.run(seconds if cut else 2)
    assert world.states()[1] == "draining"


@pytest.mark.parametrize(("how", "waits"), [("reset", True), ("crash", True), ("end", False)])
def test_a_drain_gives_up_a_host_that_nothing_will_use_only_if_its_agent_has_ended(how, waits):
    world = Answering("h1 h2 h3")
    world.load(plan("a", PAIR))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h3"}, strategy="swap"))
    world.run(5)
    if how == "end":
        last_word = AgentStatus(world.now, 0, (), (), stopping=True)
        world.core.node_said(world.now, world["h2"].link, last_word)
    world.hang_up("h2", reset=how == "reset")
    world["h2"].up = False
    world.run(20)
    assert (world.states().get(1) == "draining") == waits
