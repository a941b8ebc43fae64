"""The ways to lose a store, for the tests of `recover` on the core."""

from tests.loader.world import World, plan

ON_H1, ON_H2 = (plan("a", {"east": host}, place_s=20) for host in ("h1", "h2"))
LOSSES = {
    "lost": lambda world, copy: world.lose_journal(),
    "backup": World.restore,
    "snapshot": World.put_back,
}


def loaded(first=None, hosts="h1 h2 h3 h4", gateways="g1"):
    world = World(hosts, gateways)
    world.load(first or plan("a"))
    return world, world.backup()
