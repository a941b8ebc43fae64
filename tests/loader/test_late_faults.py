"""A host that is lost after a load has settled undoes nothing, even during the old drain."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    EAST,
    Answering,
    begin,
    rings_of,
    roll_back,
    serving,
)
from tests.loader.world import plan, why


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_host_that_dies_while_the_old_load_still_drains_is_an_ordinary_fault(strategy):
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, strategy=strategy, place_s=10))
    assert serving(world) == {("b", "h2")}
    world["h2"].up = False
    assert "no contact with host h2" in why(world.answer(world.begin(op.Wait(2)), 60))
    world.run(5)
    assert world.states() == {1: "draining", 2: "serving"} and "no_ring" in world.problems()
    world["g1"].busy = world["h1"].busy = False
    roll_back(world, old_hosts=True)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("cut", ["h2", "h1 h2 g1"])
def test_a_loader_that_is_cut_off_in_a_drain_undoes_no_load(cut):
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, place_s=10))
    world["g1"].answering = rings_of(world["g1"])
    for is_cut, seconds in (True, 50), (False, 3):
        for name in cut.split():
            world[name].cut_from_loader = is_cut
        world.run(seconds)
    assert world.states() == {1: "draining", 2: "serving"}


def dying_in_a_drain(old_rings, strategy="overlap"):
    world = Answering("h1 h2")
    world.load(plan("a", old_rings))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, strategy=strategy, place_s=10))
    world["h2"].up = False
    world.run(4)
    world["g1"].busy = world["h1"].busy = False
    world.run(2)
    return world


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("restart", [False, True])
def test_it_is_one_too_once_the_drain_has_ended(strategy, restart):
    world = dying_in_a_drain(EAST, strategy)
    if restart:
        world.restart()
    world.run(30)
    assert world.states() == {1: "retired", 2: "serving"} and "no_ring" in world.problems()
    assert isinstance(world.ask(op.Replace("h2", "h1")), op.Done)
    assert serving(world) == {("b", "h1")}


@pytest.mark.parametrize(("old_hosts", "away_s"), [("h1", 1), ("h1 h2", 200)])
def test_such_a_load_completes_if_its_host_returns_in_time_or_the_old_one_needs_it_too(
    old_hosts, away_s
):
    world = dying_in_a_drain({"east": old_hosts})
    world.run(away_s)
    world["h2"].up = True
    world.run(3)
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert serving(world) == {("b", "h2")}


def test_a_power_cut_in_a_drain_undoes_no_load_if_the_old_hosts_return_a_little_sooner():
    world = dying_in_a_drain(EAST)
    world["h1"].up = False
    world.run(100)
    for host in "h1", "h2":
        world[host].up = True
        world.run(3)
    assert serving(world) == {("b", "h2")}


def test_maintenance_of_the_new_ring_in_a_drain_undoes_no_load():
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, place_s=10))
    world.begin(op.Drain(("h2",), force=True))
    world.run(1)
    world["h2"].up = False
    world.run(30)
    assert world.states() == {1: "draining", 2: "serving"}


def test_no_load_is_undone_for_an_old_ring_that_is_drained_for_maintenance():
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, place_s=10))
    world.begin(op.Drain(("h1",)))
    world.run(1)
    for up, seconds in (False, 30), (True, 5):
        world["h2"].up = up
        world.run(seconds)
    world.ask(op.Undrain(("h1",)))
    world.run(5)
    assert serving(world) == {("b", "h2")}


@pytest.mark.parametrize("old_has_gone", [False, True])
def test_no_load_is_undone_for_a_cut_link_that_the_old_ring_needs_too(old_has_gone):
    world, rings = Answering("h1 h2"), {"east": "h1 h2"}
    world.load(plan("a", rings))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", rings, place_s=10))
    world["h1"].unreachable.add("h2")
    world.run(2)
    world["g1"].busy = world["h1"].busy = not old_has_gone
    world.run(30)
    world["h1"].unreachable.clear()
    world.run(5)
    assert serving(world) == {("b", "h1", "h2")}
