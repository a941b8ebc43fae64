"""Ways back go by the bytes of the weights, and by the model that the operator means."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import (
    EAST,
    TWO,
    begin,
    fail_a_swap,
    loaded,
    never_starts,
    previous,
    roll_back,
    serving,
)
from tests.loader.world import PIN, plan, why


def test_a_load_of_the_same_weights_keeps_the_default_of_rollback():
    world = loaded("ab")
    world.load(plan("b", TWO))
    roll_back(world)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_with_no_other_weights_a_rollback_goes_to_the_earlier_plan():
    world = loaded("a")
    world.load(replace(plan("a", EAST), limits=Limits(sessions=2)))
    assert roll_back(world).rolls_back == 1
    assert world["g1"].known.loads[0].load.plan.limits == Limits()


@pytest.mark.parametrize(("models", "left"), [("ab", {("a", "h1"), ("a", "h2")}), ("b", set())])
def test_weights_that_were_loaded_twice_do_not_start_again_after_an_unload(models, left):
    world = loaded(models)
    world.ask(op.Unload(world.load(plan("b", TWO)).generation))
    never_starts(world, "b")
    roll_back(world)
    assert serving(world) == left


def test_the_unload_of_a_swap_that_never_served_brings_back_what_it_stopped():
    world = loaded("ab")
    world["h2"].slow_starts.add("b")
    begin(world, plan("b", {"east": "h1 h2"}, strategy="swap"))
    assert not serving(world)
    world.ask(op.Unload(3))
    world.run(3)
    assert serving(world) == {("b", "h1")}


@pytest.mark.parametrize("third", ["is held", "is pending", "has failed"])
def test_a_rollback_passes_over_a_load_of_the_same_weights_that_has_not_settled(third):
    world, wider = loaded("ab"), {"east": "h1 h2"}
    if third == "has failed":
        fail_a_swap(world, "b", wider, "h2")
    else:
        world["h2"].slow_starts.update("b" * (third == "is pending"))
        begin(world, plan("b", wider), share=0.0 if third == "is held" else None)
    assert [roll_back(world).joined for _ in range(2)] == [False, True]
    assert serving(world) == {("a", "h1")}


def test_the_unload_of_a_try_leaves_the_same_weights_that_still_serve():
    world = loaded("a")
    begin(world, plan("a", {"east": "typo"}))
    world.ask(op.Unload(2))
    assert not world.problems()
    world.load(plan("b", EAST))
    assert previous(world) == "a"


@pytest.mark.parametrize("fails", [False, True])
def test_a_rollback_reaches_back_over_an_unload_and_a_new_load(fails):
    world = loaded("ab")
    world.ask(op.Unload(2))
    world["h1"].crashing_models.update("c" * fails)
    world.load(plan("c", EAST))
    assert roll_back(world).rolls_back == 1 and serving(world) == {("a", "h1")}


def test_but_not_to_weights_that_were_unloaded_since():
    world = loaded("ab")
    world.ask(op.Unload(2))
    world.load(plan("c", EAST))
    world.ask(op.Unload(1))
    assert "name a generation" in why(roll_back(world))


def test_a_rollback_to_a_rollback_keeps_its_amendments():
    world = loaded("ab")
    roll_back(world)
    raised = replace(plan("a", EAST), limits=Limits(sessions=100))
    world.ask(op.Amend(raised, PIN))
    world.load(plan("c", {"east": "h2"}), share=0.05)
    assert roll_back(world) == op.Saved(5, rolls_back=1)
    assert [each.load.plan for each in world["g1"].known.loads] == [raised]


@pytest.mark.parametrize("end", ["unloaded", "failed"])
def test_a_rollback_after_the_end_of_one_model_does_not_hit_the_other(end):
    world = loaded("ab")
    world["h2"].crashing_models.update("x" * (end == "failed"))
    world.load(replace(plan("x", {"east": "h2"}), name="n"))
    if end == "unloaded":
        world.ask(op.Unload(3))
    assert "with --model" in why(roll_back(world))
    world.load(plan("c", EAST))
    assert roll_back(world).rolls_back == 2


def test_an_unload_rejects_no_weights_that_a_later_load_names():
    world = loaded("a")
    world.load(plan("a", EAST), share=0.5, force=True)
    world["h2"].slow_starts.add("a")
    begin(world, plan("a", {"east": "h1 h2"}, strategy="swap"), force=True)
    world.ask(op.Unload(2))
    assert world.ask(op.Wait(3)).restores == 4
