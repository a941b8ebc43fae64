"""No command, pause or failed load leaves the cluster with nothing to answer."""

import pytest

from ringserve.loader import state
from ringserve.protocol import operator as op
from tests.loader.test_succession import EAST, begin, loaded, serving
from tests.loader.world import PIN, World, plan, why


def pause(world, host, seconds=5):
    world[host].up = False
    world.run(seconds)
    world[host].up = True
    world.run(1)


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


def test_a_pause_lets_no_ring_of_an_overlap_that_fails_serve():
    world = loaded("a")
    begin(world, plan("b", {"east": "h2", "west": "h33"}, place_s=20))
    pause(world, "h1")
    assert "h33" in why(world.ask(op.Wait(2)))
    assert serving(world) == {("a", "h1")}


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


def test_a_failed_swap_is_undone_when_the_history_is_full(monkeypatch):
    monkeypatch.setattr(state, "KEPT_PLANS", 3)
    world = loaded("uvwxa")
    world["h1"].crashing_models.add("b")
    world.load(plan("b", EAST, strategy="swap"))
    world.run(2)
    assert serving(world) == {("a", "h1")}


def test_a_restoration_waits_for_a_host_that_is_away_for_many_deadlines():
    rings = {"east": "h1 h2"}
    world = loaded("a", rings, strategy="swap", place_s=5)
    world["h2"].slow_starts.add("b")
    begin(world, plan("b", rings, strategy="swap", place_s=5))
    pause(world, "h2", 30)
    world.run(2)
    assert serving(world) == {("a", "h1", "h2")}


@pytest.mark.parametrize("drained", [True, False])
def test_a_failed_swap_is_undone_beside_a_ring_that_cannot_answer(drained):
    rings = {"east": "h1", "west": "h2"}
    world = loaded("a", rings)
    if drained:
        world.ask(op.Drain(hosts=("h2",)))
    world["h2"].up = False
    world["h1"].crashing_models.add("b")
    world.run(6)
    world.load(plan("b", rings, strategy="swap", dead_rings=int(not drained)))
    world.run(2)
    assert serving(world) == {("a", "h1")}


def test_a_load_that_fails_after_another_has_stopped_the_last_ring_is_undone():
    world = loaded("a")
    world["g1"].busy = True
    begin(world, plan("b", EAST, strategy="swap"))
    world["h1"].bad_models.add("c")
    assert "bad bytes" in why(world.load(plan("c", EAST)))
    world.run(2)
    assert serving(world) == {("a", "h1")}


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


def test_a_plan_does_not_get_a_drained_standby_for_its_lost_host():
    world = World()
    world.load(plan("a", EAST, standby="h2"))
    world["h1"].up = False
    world.run(10)
    world.ask(op.Drain(hosts=("h2",), force=True))
    assert "is still silent" in why(world.save(plan("b", EAST, standby="h2")))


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


def test_a_failed_swap_is_undone_although_a_canary_was_saved_after_it():
    world = loaded("a")
    world["h1"].slow_models.add("b")
    begin(world, plan("b", EAST, strategy="swap"))
    assert world.load(plan("c", {"east": "h2"}), share=0.05).held
    world["h1"].crashing_models.add("b")
    world["h1"].slow_models.clear()
    world.run(5)
    assert serving(world) == {("a", "h1")}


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
