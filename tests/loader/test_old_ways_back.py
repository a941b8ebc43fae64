"""Before 0.9.0, the default of `rollback` went by generations, and not by their weights."""

import pytest
from msgspec.structs import replace

from ringserve.loader.journal import intent as intents
from ringserve.loader.rollout import ways_back
from ringserve.protocol import operator
from tests.loader.scenes import PAIR, loaded
from tests.loader.world import plan


@pytest.mark.parametrize("unloaded", [False, True])
def test_an_old_journal_s_rollback_does_not_choose_the_weights_that_it_leaves(unloaded):
    world = loaded("a", PAIR)
    world.load(plan("b", PAIR))
    world.load(plan("b", {"east": "h2 h1"}))
    [as_before] = (replace(each, previous=2) for each in world.core.state.intents.values())
    if unloaded:
        world.ask(operator.Unload(generation=3))
        as_before = intents.unload(as_before, 3)
    assert ways_back.default(world.core.state, as_before) == 0
    assert ways_back.default(world.core.state, replace(as_before, previous=1)) == 1
