"""A swap's last drain keeps what any other drain does."""

from ringserve.protocol.control import GatewayStatus
from tests.known.marks import known
from tests.loader.scenes import EAST, STALL_S, begin, lose, rings_of
from tests.loader.world import World, plan


@known("it waits only while the head holds the streams, so as to shorten the outage")
def test_a_swap_waits_for_a_silent_gateway_for_as_long_as_its_streams_do():
    world = World("h1", "g1 g2")
    world.load(plan("a", EAST))
    gateway = world["g2"]
    status = GatewayStatus(world.now, gateway.known.sequence, requests=1, healthy=rings_of(gateway))
    world.core.node_said(world.now, gateway.link, status)
    gateway.up = False
    begin(world, plan("b", EAST, strategy="swap"))
    world.run(STALL_S - 10)
    assert world.states()[1] == "draining"


@known("it has room for two generations, and promises no interruption")
def test_an_overlap_with_no_room_waits_for_an_agent_that_crashed_just_before_its_drain():
    world = World("h1 h2 h3")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h1 h3"}))
    world.hang_up("h3")
    lose(world, "h3")
    begin(world, plan("c", {"east": "h1 h2"}))
    world.run(10)
    assert world.states()[2] == "draining"
