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


@known("a plan with a standby in use inherits the host that it stands in for")
def test_a_host_that_recovers_after_a_load_gets_no_stage_of_a_ring_that_does_not_name_it():
    world = World("h1 h2 h3 h4")
    world.load(plan("a", {"east": "h2 h4"}, "h1"))
    lose(world, "h2", 20)
    given(in_force(world) == (1, "h1 h4"))
    world.load(plan("b", {"east": "h1 h3"}, "h1"))
    given(in_force(world, 2) == (0, "h1 h3"))
    lose(world, "h3")
    world["h2"].up = True
    world.run(140)
    assert not world["h2"].running()
