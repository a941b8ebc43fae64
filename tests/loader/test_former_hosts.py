"""A host that was given up comes back as a standby only of plans that had it."""

from tests.loader.scenes import in_force, lose, with_standbys
from tests.loader.world import plan


def test_a_host_that_only_an_earlier_plan_named_gets_no_stages():
    world = with_standbys("h7", {"east": "h1 h2"})
    lose(world, "h2")
    world.load(plan("b", {"east": "h1 h3"}, "h7"))
    world.run(5)
    lose(world, "h3")
    assert in_force(world, 2) == (1, "h1 h7")
    world["h2"].up = True
    world.run(70)
    lose(world, "h1", 20)
    assert (2, "east", "h2") not in world.placed()
