import pytest

from ringserve.protocol.operator import Settled
from tests.loader.losses import LOSSES
from tests.loader.world import World, plan


@pytest.fixture
def world():
    """Generation 1 serves on two rings, and h5 is free."""
    world = World("h1 h2 h3 h4 h5")
    assert world.load(plan("a")) == Settled(1)
    return world


@pytest.fixture(params=[*LOSSES, "lost twice"])
def lose(request):
    """Takes the world, and a copy of its store from before what the test is about."""

    def twice(world, copy):
        world.lose_journal()
        world.recover_anyhow()
        world.run(3)
        world.lose_journal()

    return LOSSES.get(request.param, twice)
