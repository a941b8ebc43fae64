"""A ring of four hosts with a standby, and what can go wrong with one of them."""

from ringserve.protocol import operator as op
from tests.loader.world import World, plan

HOSTS = "h1 h2 h3 h4"
RING = {"east": HOSTS}
UNMOVED = (0, HOSTS)


def loaded(standby="h7"):
    world = World(f"{HOSTS} h7")
    assert world.load(plan("a", RING, standby)) == op.Settled(1)
    world.run(6)
    return world


def cut_off(world, host):
    world[host].unreachable.update(set(world.nodes) - {host})


def slow_port(world, host):
    world[host].bytes_per_s = world[host].takes_bytes_per_s = 2e8


def stutter(world, hosts, seconds):
    for _ in range(seconds):
        for host in hosts.split():
            world[host].stalled_s += 0.25
        world.run(1)


FAULTS = {
    "cut off": lambda world: cut_off(world, "h3"),
    "hung": lambda world: setattr(world["h3"], "stage_state", "hung"),
    "unkillable": lambda world: setattr(world["h3"], "stage_state", "stopping"),
    "slow stage": lambda world: setattr(world["h3"], "step_s", 0.05),
    "slow to send": lambda world: setattr(world["h3"], "bytes_per_s", 2e8),
    "slow to receive": lambda world: setattr(world["h3"], "takes_bytes_per_s", 2e8),
    "slow both ways": lambda world: slow_port(world, "h3"),
}


def spares(world):
    return world.status().rings[0].standby
