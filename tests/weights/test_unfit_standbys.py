"""No standby fails a load. On the core alone."""

from ringserve.protocol.operator import Settled, Wait
from tests.loader.scenes import lose
from tests.loader.world import World, plan

EAST = {"east": "h1 h2 h3 h4"}


def test_a_standby_whose_link_fails_in_a_takeover_fails_no_load():
    world = World("h1 h2 h3 h4 h7")
    world["h7"].unreachable.add("h4")
    world["h2"].stage_state = "starting"
    waiting = world.begin(Wait(world.save(plan("a", EAST, "h7")).generation))
    world.run(2)
    lose(world, "h3", 35)
    assert world.answer(waiting, 1) is None
    assert "no full-size probes" in world.problems()["standby_unfit"]
    world["h3"].up, world["h2"].stage_state = True, world["h1"].stage_state
    assert isinstance(world.answer(waiting, 15), Settled)
