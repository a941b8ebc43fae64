"""A canary's ids, once a gateway has gone back to a release that does not seal them."""

from msgspec.structs import replace

from tests.known.marks import given, known
from tests.loader.world import World, plan


@known("a canary is marked as sealed once, by the gateways that are there when it is saved")
def test_a_canary_s_ids_are_not_doubted_once_an_earlier_release_s_gateway_has_joined():
    def is_sealed():
        return world.core.fleet.gateways["g1"].sent.loads[-1].load.is_sealed

    world = World(gateways="g1 g2")
    world.load(plan("a"))
    world.load(plan("b"), share=0.5)
    given(is_sealed())
    hello = world.hello
    world.hello = lambda node: replace(hello(node), software="0.14.0")
    world.hang_up("g2")
    world.run(3)
    given(world.core.fleet.gateways["g2"].hello.software == "0.14.0")
    assert not is_sealed()
