"""A generation that an earlier release loaded can still be amended."""

from msgspec.structs import replace

from ringserve.plan.schema import Limits
from ringserve.protocol.operator import Amend, Saved
from tests.loader.world import PIN, World, plan


def test_an_amendment_from_a_newer_release_keeps_the_generations_arithmetic():
    world = World()
    world.load(plan("a"))
    amended = replace(plan("a"), limits=Limits(queue_s=7))
    assert isinstance(world.ask(Amend(amended, replace(PIN, arithmetic="newer"))), Saved)
    load = world.core.state.newest.load
    assert (load.plan.limits.queue_s, load.pin) == (7, PIN)
