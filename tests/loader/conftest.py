import pytest

from ringserve.protocol.operator import Settled
from tests.loader.world import World, plan


@pytest.fixture
def world():
    """Generation 1 serves on two rings, and h5 is free."""
    world = World("h1 h2 h3 h4 h5")
    assert world.load(plan("a")) == Settled(1)
    return world
