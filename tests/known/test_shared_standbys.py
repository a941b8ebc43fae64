"""A standby that several rings share is used, and the host that it relieved returns."""

from tests.known.marks import given, known
from tests.loader.scenes import in_force, lose, pause
from tests.loader.world import World, plan


@known("it stands by only for the ring that it left")
def test_a_returned_host_stands_by_for_every_ring_that_shared_its_stand_in():
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a", {"east": "h1 h2", "west": "h3 h4"}, "h5"))
    pause(world, "h2", 20)
    world.run(70)
    given(in_force(world) == (1, "h1 h5") and not world["h2"].running())
    lose(world, "h4", 70)
    assert [each.ring for each in world["h2"].running()] == ["west"]
