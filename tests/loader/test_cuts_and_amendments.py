"""Rollouts and drains while something is cut off, or an added ring fails."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.control import GatewayStatus
from tests.loader.test_drains import STALL_S, Answering
from tests.loader.test_succession import EAST, begin, loaded
from tests.loader.world import PIN, Node, World, plan, why


def rings_of(gateway):
    return tuple(ring_id for _, _, ring_id, _ in gateway.rings())


@pytest.mark.parametrize("share", [0.5, None])
def test_an_added_ring_that_fails_does_not_fail_a_load_that_serves(share):
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST, place_s=2), share=share)
    world.ask(op.Amend(plan("b", EAST | {"west": "typo"}, place_s=2), PIN))
    assert "no agent has joined as host typo" in why(world.ask(op.Wait(2)))
    assert world.states()[2] == "serving"
    assert world.ask(op.Amend(plan("b", EAST, place_s=2), PIN)) == op.Saved(2)
    world["g1"].busy = False
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)


@pytest.mark.parametrize("cut", ["h1", "h1 h2 g1"])
def test_a_loader_that_is_cut_off_puts_no_third_generation_on_a_host(cut):
    world, rings = Answering("h1 h2"), {"east": "h1 h2"}
    world.load(plan("a", rings))
    world["g1"].busy = True
    for model in "bc":
        begin(world, plan(model, rings))
    world["g1"].answering = rings_of(world["g1"])
    for is_cut, seconds in (True, 40), (False, 3):
        for name in cut.split():
            world[name].cut_from_loader = is_cut
        world.run(seconds)
    assert {generation for generation, *_ in world.placed()} == {1, 2}


@pytest.mark.parametrize(
    ("requests", "strategy", "waits"),
    [
        (1, "overlap", True),
        (0, "overlap", False),
        (1, "swap", False),
    ],
)
def test_a_drain_waits_for_a_gateway_that_fell_silent_in_mid_answer(requests, strategy, waits):
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    gateway = world["g2"]
    status = GatewayStatus(world.now, gateway.known.sequence, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, replace(status, requests=requests))
    gateway.up = False
    begin(world, plan("b", EAST, strategy=strategy))
    world.run(STALL_S / 2)
    assert (world.states()[1] == "draining") == waits
    world.run(STALL_S / 2)
    assert world.states()[1] == "retired"


@pytest.mark.parametrize("another_joins", [False, True])
def test_a_swap_waits_for_such_a_gateway_while_no_other_could_use_the_new_ring(another_joins):
    world = World("h1", "g1")
    world.load(plan("a", EAST))
    gateway = world["g1"]
    gateway.busy = True
    begin(world, plan("b", EAST, strategy="swap"))
    status = GatewayStatus(world.now, gateway.known.sequence, requests=1, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, status)
    gateway.up = False
    if another_joins:
        world.nodes["g2"] = Node("gateway", "g2")
    world.run(STALL_S / 2)
    assert (world.states()[1] == "draining") != another_joins
    world.run(STALL_S / 2 + 2)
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


def test_a_move_is_called_off_if_a_link_fails_while_the_new_host_loads():
    world = loaded("a", {"east": "h1 h2"}, place_s=10)
    world["h3"].slow_starts.add("a")
    replacing = world.begin(op.Replace("h2", "h3"))
    world.run(2)
    world["h1"].unreachable.add("h3")
    world.run(2)
    world["h3"].slow_starts.clear()
    why(world.answer(replacing))
    assert world.placed() >= {(1, "east", "h1"), (1, "east", "h2")}


def test_a_drain_waits_for_such_a_gateway_under_the_next_loader_too():
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    gateway = world["g2"]
    status = GatewayStatus(world.now, gateway.known.sequence, requests=1, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, status)
    gateway.up = False
    begin(world, plan("b", EAST))
    world.restart()
    world.run(STALL_S / 2)
    assert world.states()[1] == "draining"
    world.run(STALL_S / 2 + 2)
    assert world.states()[1] == "retired"


def test_a_new_loader_s_drain_does_not_wait_for_a_gateway_that_had_died_idle():
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    world["g2"].up = False
    world.run(10)
    world.restart()
    begin(world, plan("b", EAST))
    world.run(STALL_S / 2)
    assert world.states()[1] == "retired"


@pytest.mark.parametrize(("silent_s", "waits"), [(5, True), (STALL_S + 5, False)])
def test_a_new_loader_waits_for_a_gateway_that_came_back_and_lately_had_requests(silent_s, waits):
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    gateway = world["g2"]
    for up in False, True:
        gateway.up = up
        world.run(5)
    status = GatewayStatus(world.now, gateway.known.sequence, requests=1, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, status)
    gateway.up = False
    world.run(silent_s)
    world.restart()
    begin(world, plan("b", EAST))
    world.run(STALL_S / 2)
    assert (world.states()[1] == "draining") == waits
