"""A swap that fails after it has stopped the only ring, on the core alone."""

from itertools import count

import pytest

from ringserve.protocol.operator import GetLoad, Settled, Unload, Wait
from tests.loader.world import World, placement, plan, why

EAST = {"east": "h1 h2"}
OLD = plan("a", EAST)
SWAP = plan("b", EAST, strategy="swap")


def loaded():
    world = World("h1 h2")
    assert world.load(OLD) == Settled(1)
    world["h2"].crashing_models.add("b")
    return world


@pytest.mark.parametrize("lands", [False, True])
def test_the_old_weights_return_whichever_journal_write_kills_the_loader(lands):
    for write in count(1):
        world = loaded()
        world.crash_at = write, lands
        assert "no memory" in why(world.load(SWAP))
        restored = world.ask(GetLoad("newest")).load
        assert restored, "nothing is loaded"
        assert (restored.plan, restored.rolls_back) == (OLD, 1)
        assert world.ask(Wait(restored.generation)) == Settled(restored.generation)
        assert world.placed() == placement(restored.generation, OLD)
        assert len(world.states()) == 3
        if not world.crashes:
            break


def test_weights_that_were_unloaded_stay_so():
    world = loaded()
    world["g1"].busy = True
    waiting = world.begin(Wait(world.save(SWAP).generation))
    world.run(2)
    world.ask(Unload(1))
    assert "no memory" in why(world.answer(waiting))
    assert world.states() == {1: "retired", 2: "failed"}


def test_a_restoration_or_rollback_that_fails_is_the_last_try():
    world = World("h1 h2")
    world.load(plan("a", EAST, strategy="swap"))
    world["h2"].crashing_models.add("b")
    world["g1"].mute_models.add("a")
    assert "no memory" in why(world.load(SWAP))
    world.run(30)
    assert world.states() == {1: "retired", 2: "failed", 3: "failed"}
