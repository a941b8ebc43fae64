"""With no copy holders, as in the replicated store, any node that ran on vouches for the log."""

from tests.known.marks import given, known
from tests.loader.world import World, plan


@known("a node that was cut off cannot know that every other disk has gone back")
def test_no_number_is_reused_though_the_only_node_that_ran_on_was_cut_off():
    world = World()
    world.load(plan("a"))
    world.run(1)
    copy = world.backup()
    disks = [(node, node.known, node.mark) for name, node in world.nodes.items() if name != "h4"]
    world["h4"].up = False
    given(world.load(plan("b", {"east": "h1 h2"})).generation == 2)
    for node, assignment, mark in disks:
        node.known, node.mark, node.incarnation = assignment, mark, node.incarnation + 100
    world["h4"].up, world.memo = True, None
    world.put_back(copy)
    assert world.load(plan("c")).generation > 2
