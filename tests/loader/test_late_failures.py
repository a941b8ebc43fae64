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


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("restart", [False, True])
def test_a_load_that_dies_in_a_drain_is_undone_if_the_drain_ends_before_its_deadline(
    strategy, restart
):
    world = dying_in_a_drain(EAST, strategy)
    if restart:
        world.restart()
    world.run(30)
    assert serving(world) == {("a", "h1")}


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


@pytest.mark.parametrize("west", ["drained", "dead", "healthy"])
def test_a_swap_by_amendment_is_undone_beside_a_ring_that_takes_no_request(west):
    world = loaded("a", {"east": "h1", "west": "h3"}, strategy="swap")
    if west == "drained":
        world.ask(op.Drain(("h3",)))
    world["h3"].up = west != "dead"
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"north": "h1 h2", "west": "h3"}, strategy="swap"), PIN))
    world.run(60)
    assert (("a", "h1") in serving(world)) == (west != "healthy")


def test_a_swap_by_amendment_is_undone_while_the_generation_before_still_drains():
    world = Answering("h1 h2 h3")
    world.load(plan("a", {"east": "h3"}))
    world["g1"].busy = world["h3"].busy = True
    begin(world, plan("b", EAST, strategy="swap"))
    world["h2"].crashing_models.add("b")
    world.ask(op.Amend(plan("b", {"north": "h1 h2"}, strategy="swap"), PIN))
    world["g1"].busy = False
    world.run(60)
    assert serving(world) == {("b", "h1")}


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


def test_an_amendment_that_ended_long_ago_is_no_reason_to_undo_a_later_one():
    world = loaded("a", strategy="swap")
    for rings in {"west": "h1"}, {"west": "h1", "north": "late"}:
        world.ask(op.Amend(plan("a", rings, strategy="swap", place_s=5), PIN))
        world.run(10)
    for up, seconds in (False, 40), (True, 3):
        world["h1"].up = up
        world.run(seconds)
    assert world.states() == {1: "serving"}


def test_a_swap_by_amendment_is_undone_beside_a_ring_that_the_load_went_on_without():
    world, reload = Answering("h1 h2 h3"), {"strategy": "swap", "dead_rings": 1}
    world.run(1)
    world["h3"].up = False
    world.load(plan("a", {"east": "h1", "west": "h3"}, **reload))
    world["h2"].crashing_models.add("a")
    world.ask(op.Amend(plan("a", {"north": "h1 h2", "west": "h3"}, **reload), PIN))
    world.run(60)
    assert serving(world) == {("a", "h1")}


def amend(world, rings, model="a"):
    reload = {"strategy": "swap", "place_s": 5, "rings_at_a_time": 2}
    world.ask(op.Amend(plan(model, rings, **reload), PIN))
    world.run(10)


@pytest.mark.parametrize("restart", [False, True])
def test_a_pause_undoes_no_amendment_of_which_one_new_ring_has_served(restart):
    world = loaded("a", strategy="swap")
    amend(world, {"west": "h1", "north": "late"})
    assert serving(world) == {("a", "h1")}
    if restart:
        world.restart()
    for up, seconds in (False, 40), (True, 3):
        world["h1"].up = up
        world.run(seconds)
    assert world.states() == {1: "serving"}


def test_a_failed_amendment_goes_back_to_the_ring_that_served_last():
    world = loaded("a", {"east": "h1 h3"}, strategy="swap")
    amend(world, {"west": "h1", "north": "late"})
    world["h3"].up = False
    world["h2"].crashing_models.add("a")
    amend(world, {"south": "h1 h2"})
    world.run(30)
    assert serving(world) == {("a", "h1")}


def test_a_failed_amendment_goes_back_to_a_removed_ring_that_had_served_on():
    world = loaded("a", strategy="swap")
    amend(world, {"west": "h3", "north": "late"})
    world["h3"].up = False
    world["h2"].crashing_models.add("a")
    amend(world, {"south": "h1 h2"})
    world.run(60)
    assert ("a", "h1") in serving(world)


@pytest.mark.parametrize("first", [{"west": "h1 h2"}, EAST])
def test_a_second_amendment_keeps_the_way_back_of_a_load_that_is_not_complete(first):
    world = Answering("h1 h2 h3 h4")
    world.load(plan("a", {"old": "h3"}))
    world["g1"].busy = world["h3"].busy = True
    begin(world, plan("b", EAST | {"spare": "h4"} if first == EAST else EAST, strategy="swap"))
    world["g1"].busy = first == EAST  # Either a drain or a slow ring holds the completion up.
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", first, strategy="swap"), PIN))
    world.run(5)
    assert not world.core.state.live[2].complete
    world["h2"].slow_starts.clear()
    world["h2"].crashing_models.add("b")
    amend(world, {"north": "h1 h2"}, "b")
    world["g1"].busy = False
    world.run(60)
    assert serving(world) == {("b", "h1")}
