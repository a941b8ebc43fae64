"""Hosts and rings that an operator has drained or slowed, on the core alone."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    BOTH,
    EAST,
    TWO,
    begin,
    loaded,
    pause,
    resting,
    serving,
)
from tests.loader.world import PIN, World, plan, why


def test_a_drained_host_rests_only_the_rings_that_use_it(world):
    world["g1"].busy = True
    draining = world.begin(op.Drain(hosts=("h2",)))
    assert world.answer(draining, 5) is None
    assert resting(world) == {(1, "east")}
    world["g1"].busy = False
    assert world.answer(draining) == op.Done()
    world["h2"].up = False
    world.run(5)
    assert [p.kind for p in world.status().problems] == []
    world.load(plan("b", {"east": "h1 h5", "west": "h3 h4"}))
    assert resting(world) == set()


def test_a_load_goes_on_without_a_host_that_is_down_for_maintenance(world):
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].up = False
    assert world.load(plan("b")).missing_rings == ("east",)
    world["h2"].up = True
    assert world.ask(op.Undrain(hosts=("h2",))) == op.Done()
    world.run(1)
    assert (world.routes(), resting(world)) == ({(2, "east"), (2, "west")}, set())


def test_a_slowdown_belongs_to_the_place_and_reaches_only_its_host(world):
    assert world.ask(op.Slow("east", 1, 5)) == op.Done()
    world.load(plan("b"))
    assert (world["h1"].known.slowdowns, world["h2"].known.slowdowns) == ((), (("east", 1, 5),))
    world.ask(op.Slow("east", 1, 1))
    assert world["h2"].known.slowdowns == ()


def test_changes_that_cancel_out_leave_no_one_waiting(world):
    draining = world.begin(op.Drain(rings=("east",)))
    undraining = world.begin(op.Undrain(rings=("east",)))
    slowing = [world.begin(op.Slow("east", 0, factor)) for factor in (2, 1)]
    assert [world.answer(link, 1) for link in (undraining, *slowing)] == [op.Done()] * 3
    assert "undrained it meanwhile" in world.answer(draining, 1).message


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_load_onto_drained_hosts_alone_says_so_at_once_and_replaces_nothing(world, strategy):
    world.ask(op.Drain(hosts=("h5",)))
    new = plan("b", {"north": "h1 h5"}, strategy=strategy)
    assert "every ring of the plan is drained" in why(world.ask(op.Save(99, new, PIN), within_s=1))
    world.run(100)
    assert world.routes() >= BOTH
    world.ask(op.Undrain(hosts=("h5",)))
    world.run(5)
    assert world.routes() == BOTH and world.load(new) == op.Settled(2)


def test_a_load_says_so_when_every_ring_old_and_new_is_drained(world):
    world.ask(op.Drain(rings=("east", "west"), force=True))
    assert world.load(plan("b")) == op.Settled(2, drained=True)
    world["h2"].up = world["h4"].up = False
    world.save(plan("c"))
    assert "rings east, west, drained" in world.ask(op.Wait(3), within_s=10).message


def test_undrain_names_a_ring_that_cannot_answer_yet(world):
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].slow_models.add("a")
    world.run(1)
    assert world.ask(op.Undrain(hosts=("h2",))) == op.Done("not answering yet: ring east")


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_a_pause_retires_no_ring_for_one_that_is_drained(strategy):
    world = loaded("a")
    world.ask(op.Drain(hosts=("h2",)))
    assert "undrain" in why(world.load(plan("b", {"east": "h2"}, strategy=strategy)))
    pause(world, "h1", 40)
    assert serving(world) == {("a", "h1")}


def test_a_drained_ring_replaces_none_in_service_while_the_rest_of_its_load_may_fail():
    world = loaded("a")
    world.ask(op.Drain(hosts=("h2",)))
    world.load(plan("b", {"east": "h2", "west": "h33"}, rings_at_a_time=1, place_s=5))
    assert world.states()[1] == "serving" and serving(world) == {("a", "h1")}


@pytest.mark.parametrize("move", [op.Replace("h1", "h2"), op.Amend(plan("a", {"east": "h2"}), PIN)])
def test_no_ring_moves_to_a_drained_host(move):
    world = loaded("a")
    world.ask(op.Drain(hosts=("h2",)))
    assert "host h2 must be undrained first" in why(world.ask(move))
    assert serving(world) == {("a", "h1")}


def test_a_move_is_called_off_if_its_host_is_drained_meanwhile():
    world = loaded("a")
    world["h2"].slow_models.add("a")
    moving = world.begin(op.Replace("h1", "h2"))
    world.run(1)
    world.ask(op.Drain(hosts=("h2",)))
    world["h2"].slow_models.clear()
    assert "must be undrained first" in why(world.answer(moving))
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("when", ["swap", "pause"])
def test_draining_the_last_ring_takes_force_even_while_it_does_not_answer(when):
    world = loaded("a")
    world["g1"].busy = True
    if when == "swap":
        begin(world, plan("b", EAST, strategy="swap"))
    else:
        world["h1"].up = False
        world.run(4)
    assert "would leave no ring" in why(world.ask(op.Drain(hosts=("h1",)), within_s=1))


def test_a_drain_waits_for_the_answers_that_a_move_has_left_on_the_host():
    world = loaded("a")
    world["h1"].busy = True
    world.ask(op.Replace("h1", "h2", wait=False))
    world.run(1)
    draining = world.begin(op.Drain(hosts=("h1",)))
    assert world.answer(draining, 5) is None
    world["h1"].busy = False
    assert world.answer(draining, 5) == op.Done()


def test_the_hosts_of_a_ring_that_is_drained_by_name_can_stop():
    world = loaded("a", TWO)
    world.ask(op.Drain(rings=("east",)))
    world["h1"].up = False
    world.run(5)
    assert world.status().problems == ()


@pytest.mark.parametrize("host", ["h3", "h4"])
def test_a_host_that_is_off_can_be_drained_after_a_lost_journal(host):
    world = World()
    world.load(plan("a", EAST, standby="h3"))
    world[host].up = False
    world.lose_journal()
    world.recover_anyhow()
    assert world.ask(op.Drain(hosts=(host,))) == op.Done()
    assert world.ask(op.Undrain(hosts=(host,))) == op.Done()


def test_no_request_is_told_to_wait_for_a_drained_ring_whose_host_is_off():
    world = loaded("a", TWO)
    world.ask(op.Drain(hosts=("h1",)))
    world["h1"].up = False
    world.run(10)
    assert world["g1"].recovering == ()


@pytest.mark.parametrize("loader", ["sure", "without copies", "without a log"])
def test_a_repeated_forget_does_not_declare_a_copy_destroyed_again(world, loader):
    world["h5"].up, world.holders_away = False, loader != "sure"
    if loader == "without a log":
        world.restart()
    world.run(9)
    forget = op.Forget("agent", "h5", change_id=7)
    assert world.ask(forget) == op.Done() and world.destroyed == {"h5"}
    world.destroyed.clear()
    world.holders_away = False
    world.restart()
    for is_up in True, False:
        world["h5"].up = is_up
        world.run(9)
    assert world.ask(forget) == op.Done()
    assert not world.destroyed and "h5" in world.core.state.agents
