from ringserve.protocol import operator as op
from tests.loader.world import PIN, World, plan, why


def test_a_ring_that_is_on_its_way_out_cannot_come_back_with_other_slices():
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a", {"east": "h1"}))
    world["h5"].slow_starts.add("a")
    for rings in {"west": "h2", "north": "h5"}, {"north": "h5"}:
        world.ask(op.Amend(plan("a", rings), PIN))
        world.run(1)
    assert (1, "west") in world.routes()
    again = op.Amend(plan("a", {"west": "h2 h3", "north": "h5"}), PIN)
    assert "cannot change the stages of ring west" in why(world.ask(again))
