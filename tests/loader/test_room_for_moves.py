"""A move must fit with all that moves along with it."""

from ringserve.protocol import operator as op
from tests.loader.world import World, plan, why


def test_two_generations_do_not_move_together_onto_a_third():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h2"}))
    world.run(2)
    world.load(plan("c", {"east": "h3 h4"}), share=0.1)
    assert world.states() == {1: "draining", 2: "serving", 3: "serving"}
    assert "no room" in why(world.ask(op.Replace("h2", "h4", wait=False)))
