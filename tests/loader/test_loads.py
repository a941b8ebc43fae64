"""Reloads, on the core alone."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    SIX,
    Answering,
    begin,
    loaded,
    pass_hours,
    pause,
    rings_of,
    six_rings,
)
from tests.loader.world import World, placement, plan


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_returns_with_only_its_own_stages_left_and_never_a_gap(world, strategy):
    gaps = []
    world.observers.append(lambda: gaps.append(not world.routes()))
    new = plan("b", strategy=strategy)
    assert world.load(new) == op.Settled(2)
    assert world.placed() == placement(2, new)
    assert world.routes() == {(2, "east"), (2, "west")}
    assert world.states() == {1: "retired", 2: "serving"}
    assert not any(gaps)


def test_the_same_plan_joins_unless_forced(world):
    assert world.save(plan("a")).joined
    assert world.load(plan("a"), force=True) == op.Settled(2)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("width", [1, 2, 4])
def test_rings_move_a_set_number_at_a_time(strategy, width):
    world, moving, doubled = six_rings(), [], []

    def count():
        old, new = ({ring for g, ring, _ in world.placed() if g == n} for n in (1, 2))
        serving = {ring for _, ring in world.routes()}
        moving.append(len(old & new | set(SIX) - serving))
        doubled.append(len(old & new))

    world.observers.append(count)
    assert world.load(plan("b", SIX, strategy=strategy, rings_at_a_time=width)) == op.Settled(2)
    assert max(moving) == width
    assert max(doubled) == (0 if strategy == "swap" else width)


def test_a_first_load_places_every_ring_at_once():
    world, first = World(), plan("a", strategy="swap")
    world["h1"].slow_models.add("a")
    world.save(first)
    world.run(1)
    assert world.placed() == placement(1, first)


def test_a_swap_onto_crossed_hosts_never_doubles_a_host(world):
    doubled = []
    world.observers.append(lambda: doubled.extend(len(world[h].running()) for h in ("h1", "h3")))
    new = plan("b", {"x": "h1 h3", "y": "h2 h4 h5"}, strategy="swap")
    assert world.load(new) == op.Settled(2)
    assert world.placed() == placement(2, new)
    assert max(doubled) == 1


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_waits_out_a_paused_host_that_it_needs(world, strategy):
    world["h2"].up = False
    waiting = world.begin(op.Wait(world.save(plan("b", strategy=strategy)).generation))
    assert world.answer(waiting, 20) is None
    assert "no contact with host h2" in world.progress[-1]
    world["h2"].up = True
    assert world.answer(waiting) == op.Settled(2)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_finishes_without_a_paused_host_that_it_does_not_need(world, strategy):
    world["h1"].up = False
    new = plan("b", {"east": "h5 h2", "west": "h3 h4"}, strategy=strategy)
    assert world.load(new) == op.Settled(2, unconfirmed_hosts=("h1",))
    world["h1"].up = True
    world.run(0.2)
    assert world.placed() == placement(2, new)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_dead_rings_are_left_behind_and_placed_when_their_hosts_return(strategy):
    world = six_rings()
    world["h1"].up = world["h6"].up = False
    assert isinstance(world.load(plan("b", SIX, strategy=strategy, dead_rings=1)), op.Failure)
    new = plan("c", SIX, strategy=strategy, dead_rings=2)
    assert world.load(new) == op.Settled(3, False, ("r0", "r2"), ("h1", "h6"))
    world.run(200)
    world.restart()
    world["h1"].up = world["h6"].up = True
    world.run(2)
    assert world.placed() == placement(3, new)
    assert len(world.routes()) == 6


def test_a_newer_load_supersedes_one_that_is_placing(world):
    world["h1"].slow_starts.add("b")
    waiting = world.begin(op.Wait(world.save(plan("b")).generation))
    assert world.load(plan("c")) == op.Settled(3)
    assert world.answer(waiting) == op.Failure("generation 2 was superseded by generation 3")
    assert world.placed() == placement(3, plan("c"))


def test_a_load_is_not_complete_while_a_cut_off_gateway_and_ring_may_still_answer():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g2"].up = world["h1"].up = world["h2"].up = False
    failure = world.load(plan("b", {"east": "h3 h4"}, drain_s=5))
    assert "word from gateway g2, or from one of hosts h1, h2" in failure.message
    assert world.routes() == {(2, "east")}
    world.ask(op.Forget("gateway", "g2"))
    assert isinstance(world.ask(op.Wait(2)), op.Failure)
    pass_hours(world, 25)
    assert world.ask(op.Wait(2)) == op.Settled(2, unconfirmed_hosts=("h1", "h2"))


def test_a_machine_that_took_over_a_name_cannot_silence_the_one_before_it():
    world = World(gateways="g1 g2")
    world.load(plan("a", {"east": "h1"}))
    world["g2"].up = world["h1"].up = False
    world.run(5)
    world["h1"].port, world["h1"].up = 2, True
    failure = world.load(plan("b", {"east": "h3 h4"}, drain_s=5))
    assert failure.message.endswith("may still answer: it needs word from gateway g2")
    world["g2"].up = True
    world.run(1)
    assert world.ask(op.Wait(2)) == op.Settled(2)


def test_time_in_which_the_store_was_frozen_fails_no_load(world):
    world["h1"].slow_models.add("b")
    waiting = world.begin(op.Wait(world.save(plan("b")).generation))
    world.frozen = True
    assert world.answer(waiting, 100) is None
    world.frozen = False
    world.run(10)
    world["h1"].slow_models.clear()
    assert world.answer(waiting) == op.Settled(2)


def test_an_agent_hears_only_of_its_own_rings_and_only_when_they_change(world):
    world["h3"].slow_starts.add("b")
    world.save(plan("b", strategy="swap"))
    world.run(5)
    east, spare = world["h1"].known, world["h5"].known
    assert [ring.name for load in east.loads for ring in load.load.plan.rings] == ["east"]
    assert set(east.addresses) == {"h1", "h2"}
    assert spare.loads == ()
    world["h3"].slow_starts.clear()
    heard = {}
    world.observers.append(lambda: heard.update({world["h1"].known.sequence: world["h1"].known}))
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert list(heard.values()) == [east]


def test_a_swap_does_not_take_the_last_ring_while_another_is_out(world):
    world["h4"].up = False
    world.run(1)
    assert "no contact with host h4" in world.load(plan("b", strategy="swap")).message
    assert world.routes() == {(1, "east"), (1, "west")}


def test_a_pause_does_not_excuse_a_load_from_its_trials():
    world = loaded("a")
    world["g1"].up = False
    world.run(4)
    begin(world, plan("b", {"east": "h2"}))
    pause(world, "h1")
    assert world.states() == {1: "serving", 2: "placing"}


def test_a_pause_puts_no_third_generation_on_a_host():
    world = loaded("a", {"east": "h1 h2"})
    world["g1"].busy = True
    begin(world, plan("b", {"east": "h1 h2"}))
    begin(world, plan("c", {"east": "h1 h2"}))
    pause(world, "h2")
    assert len(world["h1"].running()) == 2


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


def test_a_load_that_mends_an_outage_does_not_wait_for_an_older_drain():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h3"}))
    world.run(2)
    world.hang_up("h3")
    world.set_up(False, "h3")
    world.save(plan("b", {"east": "h1 h2"}))
    world["g1"].busy = False  # No stream waits for h3, and h1 still runs those of generation 1.
    world.run(20)
    assert world.states() == {1: "draining", 2: "retired", 3: "serving"}


def test_a_load_that_mends_a_cut_link_does_not_wait_for_an_older_drain():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h3"}))
    world.run(2)
    world["h1"].unreachable.add("h3")
    world.save(plan("b", {"east": "h1 h2"}))
    world.run(35)
    assert world.states()[2] != "serving"


def test_a_swap_stops_no_ring_while_an_older_drain_keeps_its_room_anyway():
    world = World()
    world.load(plan("a", {"east": "h1"}))
    world["g1"].busy = world["h1"].busy = True
    for model, strategy in ("b", "overlap"), ("c", "swap"):
        world.save(plan(model, {"east": "h1"}, strategy=strategy))
        world.run(10)
    assert world.states() == {1: "draining", 2: "serving", 3: "placing"}
    world["g1"].busy = world["h1"].busy = False
    assert isinstance(world.ask(op.Wait(3)), op.Settled)
