"""What a rollback loads, and what it takes from the generation that it undoes."""

from msgspec.structs import replace

from ringserve.answer import Options
from ringserve.plan.diff import on_todays_rings
from ringserve.plan.schema import Plan, Reload
from ringserve.proof.plans import ring
from ringserve.protocol.sessions import Ended, Open
from tests.loader.world import World, plan
from tests.safeguards.rig import GATEWAY, RING, Leader, assignment


def test_the_earlier_weights_and_split_go_on_todays_rings():
    earlier = Plan("m", "a", (ring("east", "h1 h2", [4, 8], "h7"), ring("west", "h3", 12)))
    rings = ring("east", "h1 h7", 12, "h2"), ring("west", "h3 h4", 12), ring("north", "h5", 12)
    today = Plan("m", "b", rings, Reload("swap"))
    expected = (ring("east", "h1 h7", [4, 8], "h2"), *rings[1:])
    assert on_todays_rings(earlier, today) == Plan("m", "a", expected, Reload("swap"))


def test_agents_hear_of_a_rollback_once_it_serves():
    world = World()
    world.load(plan("a"))
    world.load(plan("b"))
    world["g1"].busy = True
    world["h1"].slow_models.add("a")
    world.save(plan("a"), force=True, rolls_back=1)
    world.run(2)
    assert not world["h3"].rolled_back()
    world["h1"].slow_models.clear()
    world.run(2)
    assert world["h3"].rolled_back() == {2}


def test_a_head_takes_no_new_request_from_a_gateway_that_missed_the_rollback():
    leader = Leader()
    later = assignment(leader.hosts, RING, sequence=2)
    leader.call("assign", replace(later, loads=(replace(later.loads[0], rolled_back=True),)))
    new = Open(RING, 1, bytes(16), "t", bytes(8), Options(2))
    held = replace(new, session=3, resumed=True)
    for request in (new, replace(new, session=2, resumed=True, generated=1), held):
        leader.call("from_gateway", GATEWAY, request)
    ended = [(each.session, each.reason) for each in leader.take(Ended)]
    assert ended == [(1, "overloaded"), (3, "overloaded")]
    assert list(leader.head.work.sessions) == [2]
