"""What is left, and what a waiting command hears, when another command or a failure comes first."""

from ringserve.protocol import operator as op
from tests.loader.world import PIN, World, plan, why

EAST = {"east": "h1 h2"}


def test_a_canary_can_be_aborted_after_the_load_beside_it_is_unloaded():
    world = World()
    world.load(plan("a"))
    world.load(plan("b"), share=0.5)
    world.ask(op.Unload(1))
    assert world.ask(op.Abort(2), 10) == op.Unloaded(2)


def test_an_amendment_whose_generation_is_unloaded_is_not_said_to_serve():
    world = World()
    world.load(plan("a", EAST))
    world["h3"].slow_starts.add("a")
    world.ask(op.Amend(plan("a"), PIN))
    waiting = world.begin(op.Wait(1))
    world.run(1)
    world.ask(op.Unload(1))
    assert "unloaded" in why(world.answer(waiting))


def test_a_canary_keeps_its_ring_if_an_amendment_s_ring_fails():
    world = World()
    world.load(plan("a", EAST))
    world.load(plan("b", EAST), share=0.5)
    world["h3"].bad_models.add("b")
    world.ask(op.Amend(plan("b", {"west": "h3 h4"}), PIN))
    assert "bad bytes" in why(world.ask(op.Wait(2)))
    assert world.routes() == {(1, "east"), (2, "east")}


def failing_rollback():
    world = World()
    for model in "ab":
        world.load(plan(model, EAST))
    world["h1"].bad_models.add("a")
    assert "bad bytes" in why(world.ask(op.Wait(world.roll_back().generation)))
    return world


def test_weights_that_serve_on_after_their_rollback_is_unloaded_are_a_problem_until_named():
    world = failing_rollback()
    world.ask(op.Unload(3))
    assert "generation 2 serves, but was given up" in world.problems()["load_failed"]
    assert world.ask(op.GetLoad("newest")).load.generation == 2
    assert world.ask(op.Wait(world.roll_back(2).generation)) == op.Settled(4)
    assert world.problems() == {}
