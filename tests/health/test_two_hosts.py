"""Two hosts dial each other, so the fault may be in either direction."""

import pytest

from tests.loader.scenes import in_force
from tests.loader.world import World, plan


@pytest.mark.parametrize(("deaf", "hosts"), [("h1", "h7 h2"), ("h2", "h1 h7")])
def test_the_host_that_nobody_can_dial_goes_whatever_its_name(deaf, hosts):
    world = World("h1 h2 h7")
    world.load(plan("a", {"east": "h1 h2"}, "h7"))
    world.run(6)
    real = world._speed
    world._speed = lambda node, host: 0 if host == deaf else real(node, host)
    world[{"h1": "h2", "h2": "h1"}[deaf]].takes_bytes_per_s = 5e8
    began = []
    world.observers.append(lambda: began.extend(r.move.hosts for r in rings(world) if r.move))
    world.run(6)
    assert set(began) == {tuple(hosts.split())}
    assert in_force(world) == (1, hosts)


def rings(world):
    return world.core.state.rings()
