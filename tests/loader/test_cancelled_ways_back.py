"""Cancelling a load neither revives unloaded weights nor erases the default of `rollback`."""

import pytest

from ringserve.protocol import operator as op
from tests.known.marks import known
from tests.loader.scenes import (
    EAST,
    PAIR,
    TWO,
    begin,
    fail_a_swap,
    loaded,
    never_starts,
    previous,
    roll_back,
    serving,
)
from tests.loader.world import plan


def cancel(world, generation):
    assert world.states()[generation] == "placing"
    world.ask(op.Unload(generation))
    world["h1"].slow_starts.clear()


def test_weights_that_were_unloaded_beside_a_later_load_of_them_stay_unloaded():
    world = loaded("a", PAIR)
    world.load(plan("a", PAIR), force=True)
    world["h1"].slow_starts.add("a")
    world.save(plan("a", PAIR), force=True)
    world.ask(op.Unload(2))
    cancel(world, 3)
    assert "no earlier load" in world.ask(op.Rollback(2**40)).message


def test_cancelling_a_swap_restores_no_weights_that_were_unloaded_beside_it():
    world = loaded("a")
    world.load(plan("a", EAST), share=0.5, force=True)
    world["h2"].slow_starts.add("a")
    begin(world, plan("a", PAIR, strategy="swap"), force=True)
    world.run(5)
    world.ask(op.Unload(2))
    cancel(world, 3)
    world.run(10)
    assert not serving(world)


@pytest.mark.parametrize(
    "was_unloaded", [pytest.param(False, marks=known("the unload clears the default")), True]
)
def test_a_cancelled_rollback_can_be_made_again_unless_it_named_unloaded_weights(was_unloaded):
    world = loaded("ab", PAIR)
    if was_unloaded:
        world.ask(op.Unload(1))
    world["h1"].slow_starts.add("a")
    cancel(world, world.ask(op.Rollback(2**40, generation=int(was_unloaded))).generation)
    again = world.ask(op.Rollback(2**41))
    assert isinstance(again, op.Failure if was_unloaded else op.Saved)
    world.run(10)
    serving = [load.model for load in world.status().loads if load.state == "serving"]
    assert serving == ["b" if was_unloaded else "a"]


@pytest.mark.parametrize("model", ["b", "c"])
def test_a_cancelled_swap_leaves_the_default_of_rollback_alone(model):
    world = loaded("ab")
    world["g1"].busy = True
    begin(world, plan(model, EAST, strategy="swap"))
    cancel(world, 3)
    world["g1"].busy = False
    world.run(5)
    assert serving(world) == {("b", "h1")}
    roll_back(world)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("model", ["b", "d"])
def test_a_cancelled_load_leaves_the_way_back_from_weights_that_serve_on_one_ring(model):
    world = loaded("ab", TWO)
    world["h2"].slow_starts.add("c")
    begin(world, plan("c", TWO, strategy="swap"))
    world.run(5)
    assert serving(world) == {("c", "h1")}
    for host in "h1", "h2":
        world[host].slow_starts.update("bd")
    begin(world, plan(model, TWO, strategy="swap"))
    world.ask(op.Unload(4))
    assert serving(world) == {("c", "h1")}
    assert previous(world) == "b"


def test_an_aborted_canary_does_not_make_a_rollback_of_a_cancelled_swap():
    world = loaded("ab")
    world.load(plan("c", EAST), share=0.5)
    world.ask(op.Abort(3))
    world["g1"].busy = True
    begin(world, plan("d", EAST, strategy="swap"))
    cancel(world, 4)
    assert previous(world) == "a"


@pytest.mark.parametrize("swaps", [1, 2])
def test_unloading_what_a_cancelled_swap_drains_ends_its_restoration(swaps):
    world = loaded("a", strategy="swap")
    world["g1"].busy = True
    for _ in range(swaps):
        cancel(world, begin(world, plan("b", EAST, strategy="swap")).generation)
    world.ask(op.Unload(1))
    never_starts(world, "a")
    world.run(10)
    assert not serving(world) and not world.core.state.live


def test_unloading_a_generation_leaves_its_restoration_once_that_serves():
    world = loaded("a")
    fail_a_swap(world)
    world.ask(op.Unload(1))
    world.run(10)
    assert serving(world) == {("a", "h1")}


@pytest.mark.parametrize("failures", [1, 2])
def test_rollback_passes_over_a_change_of_plan_that_follows_a_failed_swap(failures):
    world = loaded("ab")
    for _ in range(failures):
        fail_a_swap(world)
    world.restart()
    assert world.ask(op.Rollback(2**41)).joined
    world["h2"].slow_starts.add("b")
    begin(world, plan("b", PAIR))
    assert previous(world) == "a"
    world["h2"].slow_starts.clear()
    world.run(5)
    assert serving(world) == {("b", "h1", "h2")}
    roll_back(world)
    assert serving(world) == {("a", "h1", "h2")}


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
def test_rollback_still_joins_the_loader_s_after_a_change_of_plan_has_failed(strategy):
    world = loaded("ab")
    fail_a_swap(world)
    world["h2"].crashing_models.add("b")
    assert isinstance(world.load(plan("b", PAIR, strategy=strategy)), op.Failure)
    world.run(5)
    assert world.ask(op.Rollback(2**41)).joined
    assert serving(world) == {("b", "h1")}


def test_a_failed_swap_and_a_change_of_plan_lead_back_to_no_unloaded_weights():
    world = loaded("ab")
    fail_a_swap(world)
    world.ask(op.Unload(1))
    never_starts(world, "a")
    world.load(plan("b", PAIR))
    roll_back(world)
    assert serving(world) == {("b", "h1", "h2")}
