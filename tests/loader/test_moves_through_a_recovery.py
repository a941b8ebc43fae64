"""A move that had begun when the journal was lost goes on after `recover`."""

import pytest

from ringserve.protocol import operator as op
from tests.loader.world import World, plan


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("old_host_lives", [False, True])
def test_a_move_that_had_only_begun_is_finished(is_restored, old_host_lives):
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    copy = world.backup()
    world["h3"].slow_starts.add("a")
    world["h2"].up = old_host_lives
    assert world.ask(op.Replace("h2", "h3", wait=False)) == op.Done()
    world.run(1)
    world.restore(copy) if is_restored else world.lose_journal()
    assert world.recover() == op.Done()
    world["h3"].slow_starts.clear()
    world.run(10)
    world["h2"].up = True
    world.run(3)
    assert world.placed() == {(1, "east", "h1"), (1, "east", "h3")}
    [ring] = world["h3"].running()
    assert ring.placement > 1, "a lost commit may have given 1 to other hosts"
