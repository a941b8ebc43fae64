"""Which hosts may stand in, beside another generation or an operator's move."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.loader.test_moves import in_force, loaded, lose
from tests.loader.test_succession import begin
from tests.loader.world import PIN, World, plan, why


@pytest.mark.parametrize("east_hosts", ["h1", "h1 h3"])
def test_a_host_that_another_ring_has_just_given_up_is_no_spare_of_the_next_load(east_hosts):
    world = World()
    [east] = plan("a", {"east": east_hosts}, "h3").rings
    first = plan("a", {"west": "h3"}, "h2")
    world.load(replace(first, rings=(east, *first.rings)))
    world["h3"].stage_state = "hung"
    world.run(6)
    assert in_force(world, ring="west") == (1, "h2")
    begin(world, plan("b", {"east": "h2 h1"}, "h2"))
    assert world.ask(op.GetLoad("newest")).load.plan.rings[0].standby == ("h2",)


def generations_on(world, host):
    node = world[host]
    loading = {ring_id.generation for *_, ring_id in node.placements("incoming")}
    return loading | {ring_id.generation for ring_id in node.running()}


def swapping(old, new):
    """The old generation drains for as long as the gateway is busy."""
    world = World("h1 h2 h7 h8")
    world.load(old)
    world["g1"].busy = True
    begin(world, new)
    assert world.states() == {1: "draining", 2: "serving"}
    return world


@pytest.mark.parametrize(
    ("strategy", "standby", "expected"),
    [("swap", "h7", (0, "h1")), ("swap", "h7 h8", (1, "h8")), ("overlap", "h7", (1, "h7"))],
)
def test_a_swap_moves_no_draining_ring_to_a_host_of_the_new_generation(strategy, standby, expected):
    old = plan("a", {"east": "h1"}, standby)
    world = swapping(old, plan("b", {"east": "h7"}, strategy=strategy))
    lose(world, "h1")
    assert in_force(world) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing would answer in the drain")
def test_a_new_ring_takes_a_host_of_the_draining_generation_only_once_that_has_left():
    new = plan("b", {"east": "h2"}, "h1", strategy="swap")
    world = swapping(plan("a", {"east": "h1"}), new)
    lose(world, "h2")
    assert generations_on(world, "h1") == {1}
    world["g1"].busy = False
    world.run(5)
    assert in_force(world, 2) == (1, "h1")


def test_a_drain_on_the_standby_does_not_keep_the_new_ring_down():
    new = plan("b", {"east": "h2"}, "h1", strategy="swap")
    world = swapping(plan("a", {"east": "h1"}), new)
    lose(world, "h2")
    assert in_force(world, 2) == (1, "h1")


def test_generations_that_share_a_lost_host_both_leave_it_after_a_change_to_swap():
    world = swapping(plan("a", {"east": "h2"}, "h1"), plan("b", {"east": "h2"}, "h1"))
    world.ask(op.Amend(plan("b", {"east": "h2"}, "h1", strategy="swap"), PIN))
    lose(world, "h2")
    assert in_force(world, 1) == in_force(world, 2) == (1, "h1")


def test_a_ring_that_waits_for_room_moves_together_with_the_one_that_drains():
    world, rings = World("h1 h2 h7"), {"east": "h1 h2"}
    world.load(plan("a", rings, "h7"))
    world["g1"].busy = True
    begin(world, plan("b", rings, "h7", strategy="swap"))
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7") and generations_on(world, "h7") == {1}
    world["g1"].busy = False
    world.run(20)
    assert in_force(world, 2) == (1, "h1 h7")


def replacing_slowly(standby="h7"):
    world = loaded(standby)
    world["h8"].slow_starts.add("a")
    replacing = world.begin(op.Replace("h2", "h8"))
    world.run(2)
    return world, replacing


def test_a_replace_gives_way_to_the_standby_when_another_host_is_lost():
    world, replacing = replacing_slowly()
    lose(world, "h3")
    assert in_force(world) == (1, "h1 h2 h2 h7")
    assert "a standby must take over first" in why(world.answer(replacing))


@pytest.mark.parametrize(("standby", "away_s"), [("h7", 0.8), ("", 9), ("h8", 9)])
def test_it_goes_on_after_a_short_pause_or_if_no_standby_is_free(standby, away_s):
    world, replacing = replacing_slowly(standby)
    lose(world, "h3", away_s)
    world["h3"].up = True
    world["h8"].slow_starts.clear()
    assert world.answer(replacing) == op.Done()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the operator has named its heir")
def test_a_standby_takes_over_from_a_host_that_dies_while_it_is_being_replaced():
    world, _ = replacing_slowly()
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7 h7 h3")
