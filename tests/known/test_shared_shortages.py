"""A shortage of processor time that all hosts share spends no standby, and leaves no trace.

A head's agent has the most work, so its rows are the first to stop.
"""

from tests.health.scenes import HOSTS, RING, UNMOVED, loaded
from tests.known.marks import given, known
from tests.loader.scenes import in_force
from tests.loader.world import World, plan

RINGS = {"east": "h1 h2 h3", "west": "h4 h5 h6", "north": "h7 h8 h9"}


def starve_heads(world, seconds):
    for _ in range(seconds):
        heads = {each.head for _, each, *_ in world["g1"].rings()}
        for head in heads:
            world[head].stalled_s += 0.75
        world.run(1)


@known("no rule compares rings")
def test_no_head_is_moved_when_the_heads_of_all_rings_keep_stopping():
    world = World(" ".join([*RINGS.values(), "spare"]))
    world.load(plan("a", RINGS, "spare"))
    world.run(6)
    given(world.states() == {1: "serving"})
    starve_heads(world, 30)
    assert not world.status().moves


@known("no rule sees that the new head is as bad as the old one")
def test_a_head_is_not_moved_again_when_its_first_move_did_not_help():
    world = World(f"{HOSTS} h7 h8")
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    given(world.states() == {1: "serving"})
    starve_heads(world, 50)
    assert len(world.status().moves) <= 1


@known("old stops keep a host sick for up to ten minutes")
def test_a_host_whose_stops_ended_long_ago_is_not_moved_when_a_standby_comes_free():
    world = loaded()
    world["h7"].up = False
    world.run(5)
    starve_heads(world, 30)
    world.run(100)
    given(in_force(world) == UNMOVED)
    world["h7"].up = True
    world.run(10)
    assert not world.status().moves
