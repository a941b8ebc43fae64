"""Which hosts may stand in, beside another generation, a later plan or an operator's move."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.control import RingState
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import (
    EAST,
    PAIR,
    begin,
    in_force,
    loaded,
    lose,
    roll_back,
    serving,
    with_standbys,
)
from tests.loader.world import PIN, World, plan, why


def test_a_plan_does_not_get_a_drained_standby_for_its_lost_host():
    world = World()
    world.load(plan("a", EAST, standby="h2"))
    world["h1"].up = False
    world.run(10)
    world.ask(op.Drain(hosts=("h2",), force=True))
    assert "is still silent" in why(world.save(plan("b", EAST, standby="h2")))


def test_a_restoration_goes_to_the_host_that_has_replaced_a_dead_one():
    world = loaded("a")
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", EAST, strategy="swap"))
    world["h1"].up = False
    world.run(5)
    assert world.ask(op.Replace("h1", "h2", wait=False)) == op.Done()
    world["g1"].mute_models.add("b")
    world.run(5)
    assert serving(world) == {("a", "h2")}


def test_a_rollback_to_the_old_hosts_keeps_the_standby_that_their_plan_names():
    world = World("h1 h2")
    world.load(plan("a", {"east": "h1"}, "h2"))
    world.load(plan("b", {"east": "h2"}, "h1"))

    def stand_in(lost, standby):
        world.run(10)
        lose(world, lost, 20)
        world[lost].up = True
        world.run(90)
        assert [each[1] for each in serving(world)] == [standby]
        assert isinstance(world.ask(op.Replace(standby, lost)), op.Done)

    stand_in("h2", "h1")
    roll_back(world, old_hosts=True)
    stand_in("h1", "h2")
    world.run(10)
    lose(world, "h1", 30)
    assert serving(world) == {("a", "h2")}


def test_a_move_to_a_host_that_has_died_does_not_hold_up_the_standby():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}, standby="h3"))
    world["h4"].slow_models.add("a")
    world.ask(op.Replace("h2", "h4", wait=False))
    world["h2"].up = world["h4"].up = False
    world.run(15)
    assert serving(world) == {("a", "h1", "h3")}


def with_quick_spares(new):
    return replace(new, limits=Limits(spare_after_s=2))


def failed_over():
    """The standby h3 has taken over from h2, which is still away."""
    world = World()
    first = with_quick_spares(plan("a", {"east": "h1 h2"}, standby="h3"))
    world.load(first)
    world["h2"].up = False
    world.run(10)
    assert serving(world) == {("a", "h1", "h3")}
    return world, first


def standbys(world):
    return [ring.standby for ring in world.status().rings]


def test_a_host_that_a_later_plan_leaves_out_becomes_no_standby():
    world, _ = failed_over()
    world.load(with_quick_spares(plan("b", {"west": "h1 h3"})))
    world["h2"].up = True
    world.run(10)
    assert standbys(world) == [()]


def test_a_load_on_todays_hosts_keeps_the_spare_and_can_be_repeated():
    world, first = failed_over()
    world["h2"].up = True
    world.run(10)
    kept = on_running_hosts(first, world.ask(op.GetLoad("today")).load.plan)
    assert world.save(kept) == op.Saved(1, joined=True)
    world.load(replace(kept, model="b"))
    assert standbys(world) == [("h2",)]


def test_a_host_that_an_operator_replaced_is_no_spare_of_a_plan_that_leaves_it_out():
    world = World()
    first = plan("a", {"east": "h1", "west": "h2"})
    east, west = first.rings
    world.load(replace(first, rings=(replace(east, standby=("h2",)), west)))
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    world.load(plan("b", {"east": "h1 h3"}, standby="h3"))
    assert "h2" not in standbys(world)[0]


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


def generations_on(world, host):
    node = world[host]
    loading = {ring_id.generation for *_, ring_id in node.placements("incoming")}
    return loading | {ring_id.generation for ring_id in node.running()}


def test_a_new_ring_takes_a_host_of_the_draining_generation_only_once_that_has_left():
    new = plan("b", {"east": "h2"}, "h1", strategy="swap")
    world = swapping(plan("a", {"east": "h1"}), new)
    lose(world, "h2")
    assert generations_on(world, "h1") == {1}
    world["g1"].busy = False
    world.run(5)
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
    world = with_standbys(standby)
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


def test_a_standby_takes_over_from_a_host_that_dies_while_it_is_being_replaced():
    world, _ = replacing_slowly()
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7 h7 h3")


def test_the_same_load_joins_on_a_host_that_only_the_old_generation_left():
    world, new = with_standbys("h7", PAIR), plan("b", PAIR, "h7")
    world["g1"].busy = True
    begin(world, new)
    world["h2"].crashing_models.add("a")
    world.run(9)
    assert "h2" in world.replayed().given_up
    world["g1"].busy = False
    world.run(9)
    assert in_force(world, 2) == (0, "h1 h2")
    assert world.load(new) == op.Settled(2)
    assert in_force(world, 2) == (0, "h1 h2")


def test_the_same_load_joins_on_the_standby_if_only_the_new_generation_moved():
    world, new = with_standbys("h7", PAIR), plan("b", PAIR, "h7")
    begin(world, new, share=0.5)
    world["h2"].crashing_models.add("b")
    world.run(9)
    assert (in_force(world, 1), in_force(world, 2)) == ((0, "h1 h2"), (1, "h1 h7"))
    assert world.save(new, share=0.5).generation == 2


def crash_in_a_swap(*hosts):
    world = with_standbys("h7", PAIR)
    world["g1"].busy = True
    begin(world, plan("b", PAIR, "h7", strategy="swap"))
    world["g1"].busy = False
    while 1 in {ring_id.generation for ring_id in world["h1"].running()}:
        for host in hosts:
            world[host].crashing_models.add("b")
        world.step()
    for host in hosts:
        world[host].crashing_models.add("a")
    world.run(30)
    return world


def test_a_restoration_takes_the_standby_for_a_host_whose_stages_crash():
    world = crash_in_a_swap("h2")
    assert world.routes(RingState.SERVING) == {(3, "east")}
    assert in_force(world, 3) == (1, "h1 h7")


def test_a_rollback_takes_the_standby_while_the_serving_ring_is_dead():
    world = with_standbys("h7", PAIR)
    assert world.load(plan("b", {"east": "h3"})) == op.Settled(2)
    lose(world, "h3")
    world["h2"].crashing_models.add("a")
    roll_back(world, old_hosts=True)
    world.run(30)
    assert world.states()[3] != "failed" and in_force(world, 3) == (1, "h1 h7")


def test_a_restoration_fails_and_keeps_trying_if_the_standbys_stages_crash_too():
    world = crash_in_a_swap("h2", "h7")
    assert "no memory" in why(world.ask(op.Wait(3))) and not serving(world)
    world["h2"].crashing_models.clear()
    world.run(5)
    assert serving(world) == {("a", "h1", "h2")}


def test_a_standby_saves_the_answers_that_a_drain_waits_for():
    world = with_standbys("h7", PAIR)
    world["g1"].busy = world["h1"].busy = True
    world.begin(op.Drain(rings=("east",), force=True))
    world.run(2)
    lose(world, "h2")
    assert in_force(world) == (1, "h1 h7")


def test_a_host_that_a_rolled_back_ring_has_just_given_up_is_no_spare_of_the_next_load():
    world = World()
    world.load(plan("a", EAST, standby="h1 h2"))
    world.load(plan("b", EAST, standby="h1 h2"))
    for host in "h1", "h2":
        world[host].slow_starts.add("a")
    roll_back(world)
    world["h1"].up = False
    world.run(10)
    assert serving(world) == {("b", "h2")}
    saved = world.save(plan("c", {"east": "h2"}, standby="h2"))
    [ring] = world.ask(op.GetLoad(saved.generation)).load.plan.rings
    assert ring.standby == ("h2",)


def test_a_host_that_an_operator_replaced_is_no_spare_of_a_plan_that_still_gives_it_stages():
    world = World()
    world.load(plan("a", EAST, standby="h1 h2"))
    assert world.ask(op.Replace("h1", "h2")) == op.Done()
    world["h1"].up = False
    world.run(10)
    world.load(plan("b", EAST, standby="h2"))
    assert serving(world) == {("b", "h2")} and "h1" not in standbys(world)[0]
