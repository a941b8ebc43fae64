"""A rollback that fails keeps trying, and nothing brings back the weights that it rejected."""

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.loader.scenes import (
    EAST,
    PAIR,
    TWO,
    always,
    begin,
    fail_a_swap,
    loaded,
    lose,
    never_starts,
    previous,
    roll_back,
    serving,
)
from tests.loader.world import PIN, World, plan, why


@pytest.mark.parametrize("mended", [True, False])
@pytest.mark.parametrize("fault", ["slow_models", "bad_models"])
def test_a_rollback_that_is_run_again_fails_only_once_its_hosts_have_tried_again(fault, mended):
    world = loaded("ab")
    getattr(world["h1"], fault).add("a")
    world.roll_back()
    failure = world.ask(op.Wait(3), within_s=1 if fault == "bad_models" else 61)
    assert isinstance(failure, op.Failure)
    world.roll_back()
    waiting = world.begin(op.Wait(3))
    assert world.answer(waiting, 10) is None
    if mended:
        getattr(world["h1"], fault).clear()
    assert world.answer(waiting, 60) == (op.Settled(3) if mended else failure)


def assert_that_the_rollback_serves_once_mended(world, *expected):
    for node in world.nodes.values():
        node.bad_models.discard("a")
        node.crashing_models.discard("a")
    world.run(20)
    assert serving(world) == set(expected or [("a", "h1")])


def test_a_rollback_that_failed_keeps_its_target_and_keeps_trying():
    world = loaded("ab", strategy="swap")
    world["h1"].crashing_models.add("a")
    roll_back(world)
    assert "no memory" in why(world.ask(op.Wait(3))) and not serving(world)
    assert previous(world) == "a"
    assert_that_the_rollback_serves_once_mended(world)
    assert world.states() == {1: "retired", 2: "retired", 3: "serving"}


def restored_by(world, failure):
    return world.ask(op.GetLoad(failure.restores)).load.plan.model


@pytest.mark.parametrize("next_load", ["succeeds", "fails"])
def test_weights_that_a_failed_rollback_was_to_undo_are_no_way_back_and_no_default(next_load):
    world = loaded("ab")
    world["h1"].bad_models.add("a")
    roll_back(world)
    assert serving(world) == {("b", "h1")}
    never_starts(world, "b")
    if next_load == "succeeds":
        assert world.load(plan("c", EAST)) == op.Settled(4)
        assert previous(world) == "a"
    else:
        assert restored_by(world, fail_a_swap(world, "c")) == "a"
        assert_that_the_rollback_serves_once_mended(world)


def test_a_rollback_of_a_canary_that_failed_keeps_its_target():
    world = loaded("ab", place_s=2)
    world.load(plan("c", EAST), share=0.1)
    world["g1"].mute_models.add("b")
    roll_back(world)
    assert "the template fails" in why(world.ask(op.Wait(4)))
    assert world.states() == {1: "retired", 2: "serving", 3: "retired", 4: "placing"}
    assert previous(world) == "b"


def test_a_rollback_that_failed_on_its_second_ring_can_be_repeated():
    world = loaded("ab", TWO, strategy="swap")
    world["h2"].crashing_models.add("a")
    roll_back(world)
    assert "no memory" in why(world.ask(op.Wait(3))) and serving(world) == {("a", "h1")}
    world["h2"].crashing_models.clear()
    assert roll_back(world).joined and world.ask(op.Wait(3)) == op.Settled(3)
    assert serving(world) == {("a", "h1"), ("a", "h2")}


def test_a_failed_rollback_to_a_named_generation_is_joined_by_a_plain_one():
    world = loaded("abc")
    world["h1"].bad_models.add("a")
    first = roll_back(world, 1)
    assert "bad bytes" in why(world.ask(op.Wait(first.generation)))
    assert serving(world) == {("c", "h1")}
    assert roll_back(world) == replace(first, joined=True)


def test_a_failed_rollback_is_not_repeated_once_it_is_unloaded():
    world = loaded("ab", TWO, strategy="swap")
    world["h2"].crashing_models.add("a")
    roll_back(world)
    never_starts(world, "a")
    world.ask(op.Unload(1))
    assert roll_back(world).joined, "the operator has named these weights as generation 3"
    world.ask(op.Unload(3))
    assert "name a generation" in why(roll_back(world))


def rejected_in_a_swap():
    """An amendment has stopped the only ring of b, and the rollback to a has failed."""
    world = loaded("ab", strategy="swap")
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    assert "bad bytes" in why(world.ask(op.Wait(3)))
    never_starts(world, "b")
    return world


@pytest.mark.parametrize("their_ring", ["crashes", "could start"])
def test_weights_that_a_failed_rollback_rejected_are_not_restored(their_ring):
    world = rejected_in_a_swap()
    world["h2"].slow_starts.clear()
    if their_ring == "crashes":
        world["h2"].crashing_models.add("b")
    world.run(200)
    assert not serving(world)
    assert_that_the_rollback_serves_once_mended(world)


def test_weights_that_outlive_a_failed_rollback_serve_on_and_cannot_be_amended():
    world, other_weights = World(), replace(PIN, digests={"w": "b"})
    world.load(plan("a", EAST, strategy="swap"))
    world.ask(op.Save(99, plan("b", EAST, strategy="swap"), other_weights))
    assert world.ask(op.Wait(2)) == op.Settled(2)
    world["h1"].bad_models.add("a")
    roll_back(world, 1)
    always(world, lambda: serving(world) == {("b", "h1")})
    amendment = op.Amend(plan("b", {"west": "h1 h2"}, strategy="swap"), other_weights)
    assert "cannot change the weights" in why(world.ask(amendment))
    world.run(100)


def test_rejected_weights_are_not_restored_after_a_lost_journal():
    world = rejected_in_a_swap()
    world.run(3)
    world.restore_latest()
    world.recover()
    world.run(1)
    world["h2"].crashing_models.add("b")
    world.run(200)
    assert not serving(world)
    assert_that_the_rollback_serves_once_mended(world)


@pytest.mark.parametrize("journal", ["kept", "lost"])
@pytest.mark.parametrize("fault", ["bad_models", "crashing_models"])
def test_rejected_weights_are_not_restored_after_another_failed_load(fault, journal):
    world = rejected_in_a_swap()
    world["h2"].slow_starts.clear()
    world.run(3)
    if journal == "lost":
        world.restore_latest()
        world.recover()
    getattr(world["h1"], fault).add("c")
    assert "failed" in why(world.load(plan("c", EAST, strategy="swap")))
    world.run(100)
    assert not serving(world)
    assert_that_the_rollback_serves_once_mended(world)


@pytest.mark.parametrize("north", ["drained", "undrained"])
def test_a_ring_that_is_left_of_rejected_weights_is_no_way_back(north):
    world = loaded("ab", {"east": "h1", "north": "h3"}, strategy="swap")
    world.ask(op.Drain((), rings=("north",)))
    world["h2"].slow_starts.add("b")
    world.ask(op.Amend(plan("b", {"west": "h1 h2", "north": "h3"}, strategy="swap"), PIN))
    world.run(3)
    for host in "h1", "h3":
        world[host].bad_models.add("a")
    roll_back(world, 1)
    assert "bad bytes" in why(world.ask(op.Wait(3)))
    never_starts(world, "b")
    if north == "undrained":
        world.ask(op.Undrain((), rings=("north",)))
        world.run(3)
        assert serving(world) == {("b", "h3")}
    assert restored_by(world, fail_a_swap(world, "c", {"south": "h3"}, "h3")) == "a"
    world.ask(op.Undrain((), rings=("north",)))
    assert_that_the_rollback_serves_once_mended(world, ("a", "h1"), ("a", "h3"))


def test_a_failed_swap_is_undone_after_a_rollback_that_failed_while_every_ring_was_drained():
    rings = {"east": "h1", "north": "h3"}
    world = loaded("ab", rings, strategy="swap")
    world.ask(op.Drain((), rings=tuple(rings), force=True))
    for host in "h1", "h3":
        world[host].bad_models.add("a")
    roll_back(world, 1)
    never_starts(world, "b")
    world["h1"].slow_starts.add("c")
    begin(world, plan("c", rings, strategy="swap"))
    world.ask(op.Undrain((), rings=tuple(rings)))
    world.run(200)
    assert serving(world) == {("c", "h3")}
    assert restored_by(world, fail_a_swap(world, "d", {"north": "h3"}, "h3")) == "c"
    assert serving(world) == {("c", "h3")}


def test_rejected_weights_whose_only_ring_is_dead_are_not_restored():
    world = loaded("a", {"east": "h1"}, strategy="swap")
    world.load(plan("b", {"east": "h1 h2"}, strategy="swap"))
    lose(world, "h2")
    world["h1"].bad_models.add("a")
    roll_back(world, 1, old_hosts=True)
    never_starts(world, "b")
    assert restored_by(world, fail_a_swap(world, "c")) == "a"
    assert_that_the_rollback_serves_once_mended(world)


def test_a_rollback_that_is_repeated_after_a_restoration_keeps_its_target():
    world = loaded("ab", strategy="swap")
    world["h1"].bad_models.add("a")
    roll_back(world)
    never_starts(world, "b")
    fail_a_swap(world, "c")
    assert previous(world) == "a"
    assert "bad bytes" in why(world.ask(op.Wait(roll_back(world).generation)))
    assert_that_the_rollback_serves_once_mended(world)


def test_weights_that_serve_on_after_their_rollback_is_unloaded_are_a_problem_until_named():
    world = World()
    for model in "ab":
        world.load(plan(model, PAIR))
    world["h1"].bad_models.add("a")
    assert "bad bytes" in why(world.ask(op.Wait(world.roll_back().generation)))
    world.ask(op.Unload(3))
    assert "generation 2 serves, but was given up" in world.problems()["load_failed"]
    assert world.ask(op.GetLoad("newest")).load.generation == 2
    assert world.ask(op.Wait(world.roll_back(2).generation)) == op.Settled(4)
    assert world.problems() == {}
