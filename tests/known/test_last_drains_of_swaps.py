"""A model's last drain keeps what any other drain does, and waits for nothing else."""

from tests.gateway.rig import DRAINING, SERVING, WAITING, Rig, begun, load, look_up
from tests.known.marks import known
from tests.loader.scenes import PAIR, STALL_S, begin, lose
from tests.loader.world import World, plan


@known("every other client would wait for its end")
def test_a_swap_s_last_drain_takes_a_resend_of_any_length():
    rig = Rig(load(2, a=SERVING))
    begun(rig)
    rig.assign(load(2, a=DRAINING), load(3, a=WAITING, swap=True))
    rig.report(2, "a", running=1, tokens_left=200)
    rig.keys_are_free = False
    client = rig.ask(key="k", max_tokens=None)
    look_up(rig, 2)
    assert client.code is None


@known("both may only be paused, with streams that wait at that gateway")
def test_a_swap_round_a_lost_head_does_not_wait_for_a_gateway_that_was_lost_too():
    world = World("h1 h2 h3", "g1 g2")
    world.load(plan("a", PAIR))
    world.set_up(False, "g2", "h1")
    world.run(9)
    begin(world, plan("b", {"east": "h3 h2"}, strategy="swap"))
    world.run(STALL_S / 2)
    assert world.states()[2] == "serving"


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
