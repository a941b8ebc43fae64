"""Loads that fail after their rings were checked, or after they began to serve."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.test_cuts_and_amendments import rings_of
from tests.loader.test_drains import Answering
from tests.loader.test_succession import EAST, begin, loaded, serving
from tests.loader.world import PIN, plan, why


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_that_dies_while_the_old_one_still_drains_is_undone(strategy):
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, strategy=strategy, place_s=10))
    assert serving(world) == {("b", "h2")}
    world["h2"].up = False
    assert "no contact with host h2" in why(world.answer(world.begin(op.Wait(2)), 60))
    world.run(5)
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


def test_a_swap_by_amendment_that_leaves_no_ring_is_undone():
    world = loaded("a", strategy="swap")
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    assert "no memory" in why(world.ask(op.Wait(1)))
    world.run(5)
    assert serving(world) == {("a", "h1")}


def test_a_swap_stops_no_ring_for_one_whose_link_has_failed_since_it_was_checked():
    world = loaded("a", {"east": "h1 h2"})
    world["h3"].slow_models.add("b")
    begin(world, plan("b", {"east": "h1 h3"}, strategy="swap"))
    world["h1"].unreachable.add("h3")
    world["h3"].slow_models.clear()
    world.run(3)
    assert world.states()[1] == "serving"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the load is complete by then")
def test_a_load_that_dies_in_a_drain_is_undone_if_the_drain_ends_before_its_deadline():
    world = Answering("h1 h2")
    world.load(plan("a", EAST))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, strategy="swap", place_s=10))
    world["h2"].up = False
    world.run(4)
    world["g1"].busy = world["h1"].busy = False
    world.run(30)
    assert serving(world) == {("a", "h1")}
