"""Serving, loads and moves go on while some nodes are away."""

import pytest

from tests.known.marks import given, known
from tests.loader.scenes import lose
from tests.loader.world import World, plan


@known("a loader that may have an old store journals no move")
@pytest.mark.parametrize("state", ["halted", "awaiting_copies"])
def test_a_standby_takes_over_while_the_loader_doubts_its_store(state):
    world = World("h1 h2 h3 h4 h5 h6 h7 h8")
    world.load(plan("a", {"east": "h1 h2"}, "h7"))
    if state == "halted":
        world.restore_latest()
    else:
        world.holders_away = True
        world.restart()
    world.run(10)
    lose(world, "h2", 60)
    given(world.core.state.halted if state == "halted" else not world.has_log)
    assert world["h7"].running()
