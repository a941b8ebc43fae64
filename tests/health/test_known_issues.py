"""What still goes wrong with sick hosts and restarts. The README describes each."""

import pytest

from tests.health.scenes import HOSTS, RING
from tests.loader.scenes import in_force, lose
from tests.loader.world import World, plan


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a link that was always slow cannot be told from a network of mixed speeds")
def test_a_standby_with_a_slow_link_is_left():
    world = World(f"{HOSTS} h7 h8")
    world["h7"].bytes_per_s = 1e8
    world.load(plan("a", RING, "h7 h8"))
    world.run(6)
    lose(world, "h3", 40)
    assert in_force(world)[1] == "h1 h2 h8 h4"
