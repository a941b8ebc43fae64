"""A gateway that is connected is not yet a way in."""

import pytest

from tests.loader.world import World, plan


@pytest.mark.parametrize(("lack", "what"), [("bad_models", "a"), ("unreachable", "h1")])
def test_no_client_can_be_answered_if_no_gateway_can_use_a_ring(lack, what):
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1 h2"}))
    for gateway in "g1", "g2":
        assert "no_gateway" not in world.problems()
        getattr(world[gateway], lack).add(what)
        world.run(1)
    assert "no_gateway" in world.problems()
