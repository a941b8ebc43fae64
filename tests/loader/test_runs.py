"""When the journal holds an agent's run to be busy."""

from ringserve.protocol import operator as op
from ringserve.protocol.usage import NEVER
from tests.loader.world import World, plan


def run_of(world, host):
    return next(run for run in world.replayed().runs.values() if run.name == host)


def test_a_host_is_busy_only_from_when_it_could_hear_of_its_ring():
    world = World("h1 h2 h3")
    for number, node in enumerate(world.nodes.values(), 10):
        node.incarnation = number
    world.restart()
    world.run(3)
    world["h3"].up = False
    world.run(10)
    idle = run_of(world, "h3")
    world.load(plan("a", {"east": "h1 h3"}, place_s=3))
    assert run_of(world, "h3") == idle
    world["h3"].up = True
    world.run(3)
    world.load(plan("b", {"east": "h1 h3"}))
    busy = run_of(world, "h3")
    assert busy.idle_since == NEVER and busy.rest[0] == idle.idle_since < busy.rest[1] - 10


def test_a_replaced_host_is_busy_until_every_gateway_has_heard_that_it_left():
    world = World("h1 h2", "g1 g2")
    for number, node in enumerate(world.nodes.values(), 10):
        node.incarnation = number
    world.restart()
    world.run(3)
    world.load(plan("a", {"east": "h1"}))
    world.set_up(False, "g2")
    world.run(10)
    world.ask(op.Replace("h1", "h2", wait=False))
    world.run(30)
    assert world.placed() == {(1, "east", "h2")}
    assert run_of(world, "h1").idle_since == NEVER
    world.set_up(True, "g2")
    world.run(3)
    assert run_of(world, "h1").idle_since != NEVER
